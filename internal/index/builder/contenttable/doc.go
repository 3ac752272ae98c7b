// Package contenttable maps the content id of a text body to its document id, so that a body is
// tokenized once however many keys name it.
//
// The table is one pointer-free array with linear probing, which the garbage collector does not
// scan. It is not safe for concurrent use.
package contenttable
