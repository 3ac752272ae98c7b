// Package disk stands between a node's components and its file system, so that each of them needs
// to handle only two disk faults: an operation that takes long, and one that fails for good.
//
// Invariants:
//   - A write that finds the disk full first gets the space of the ballast file, and then waits. A
//     component sees ENOSPC only while the node stops.
//   - After one failed sync, of any file or directory, no write and no sync reaches the disk again.
//   - Asking for the state of the disk never waits for the disk, except in HasRoomForCopy and HasRoomForEviction.
package disk
