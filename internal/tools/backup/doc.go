// Package backup copies one version of a cluster into a directory, and from there into an empty
// cluster. It reaches the cluster only through the public client.
//
//	manifest        the latest version, its totals, the digest of each pack in key order, and the cluster id
//	manifest.N      the same for the earlier version N
//	source          the cluster id, and the first version that is known to be of that cluster
//	packs-v2/DIGEST a table of consecutive objects, followed by their small bodies
//	bodies/DIGEST   one large body, shared by all objects that have it
//	checkpoint      the version that an unfinished backup was reading
//
// Invariants:
//   - The name of a pack is the SHA-256 of its table, which has the SHA-256 of each body. The
//     manifest therefore determines every byte, and a file is valid for any version that names it.
//   - A file gets its final name after a sync. The manifest is written after all files that it
//     names have been read back, and no file is removed while a manifest names it.
//   - Only Options.KeepCount removes a complete version, and only one of the same cluster and history.
//   - Releases through 0.3.0 refuse to update a directory that this package has written.
//   - A restore begins a new history before it writes, so no version of the source is valid afterwards.
//   - A restore writes nothing until the whole backup is verified, and never replaces an object.
//   - A cluster has the restore's marker key from before the first restored object until its
//     listing has been compared with the backup.
//   - Memory holds a few packs for each worker, and one small record for each file.
package backup
