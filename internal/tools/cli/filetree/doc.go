// Package filetree copies a directory tree into the store, and a snapshot back into a directory.
//
// Each direction reads its source twice. The first pass validates every entry and writes nothing.
// The second pass transfers batches of small files, and streams each large file, on a fixed number
// of workers. Neither pass keeps a list of all entries: memory is bounded by the worker count and,
// for an import, by the largest single directory. An export also keeps the inode number of each file.
//
// An export writes only inside its directory, and a file appears under its final name only after
// its whole body has been synced.
package filetree
