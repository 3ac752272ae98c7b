// Package object defines the stored form of objects and of writes: descriptors, chunk references
// and bundles.
//
// A descriptor is the value stored under a key. It is immutable, so a move or copy transfers its
// encoded bytes and touches no chunk. A bundle is the sorted writes of one transaction. Both
// encodings start with a format version and end with codec.Fields.
package object
