// Package backup copies a cluster to a storage.Storage, as snapshots and a log of the commits between them, and
// restores any saved version, whole or for one prefix. It reaches the cluster only through the public client.
// docs/backup.md lists the files.
//
// Invariants:
//   - The name of a pack is the SHA-256 of its table, which has the SHA-256 of each body. The
//     manifest therefore determines every byte, and a file is valid for any version that names it.
//   - A manifest or a segment is written after all files that it names, and no file is removed while one names it.
//   - A snapshot and its contiguous segments have every body of every version that they cover.
//   - A snapshot has the history that was retained at its version, and names no body that only purged history had.
//   - Only Options.KeepCount, Options.KeepDuration and Prune remove a complete snapshot. The former two
//     remove only one of the same cluster and history.
//   - A snapshot is removed only once those that stay have been found complete. A file of the log goes only with its snapshot.
//   - A restore of all keys begins a new history before it writes, so a version of the source is valid only for retained history.
//   - A restore writes only verified bodies, and replaces an object only with Options.CanOverwrite. It writes nothing until all that it
//     needs is verified, except that the bodies in a remote storage need only be present if the restore destroys no data.
//   - The cluster fences the restored keys from before the first write until their listing has been compared with the backup.
//   - Memory holds a few packs for each worker, a few segments, and one small record for each file.
package backup
