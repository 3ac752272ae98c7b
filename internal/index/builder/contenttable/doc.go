// Package contenttable maps the content id of a text body to its document id, so that a body is
// tokenized once however many keys name it.
//
// The table is an array with linear probing, which is divided into pointer-free pages. It is not safe for concurrent use.
package contenttable
