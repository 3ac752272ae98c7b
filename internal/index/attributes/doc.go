// Package attributes encodes the media type and the metadata of an object for the path index, and evaluates
// search filters on that encoding.
//
// An encoding is a type code, the media type if that code is 0, and then either nothing, pairsMarker and
// the metadata pairs, or signatureMarker and a Bloom filter of them.
//
// Invariants:
//   - The metadata takes at most maxPairBytes, whatever its size in the store.
//   - A Filter returns Match or Mismatch only if the object's descriptor gives that result too.
package attributes
