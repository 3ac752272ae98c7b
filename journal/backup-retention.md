# What a backup update may delete

## Problem

A model-made check ran `backup --replace DIR` against a new, empty cluster. It exited with 0, and 340 MB of backup became
16 KB. The first design had seen this risk and answered it with the `--replace` flag. That was a wrong guess about how the
flag is used: it lives in a scheduled job, and the job keeps running on the night when the cluster has been lost and an
empty one answers at the same address.

## Options

Only the last was built.

| Option | Empty replacement cluster | The same cluster after a mistaken `rm --recursive` |
|---|---|---|
| Compare cluster ids | Refused | The backup is lost |
| Also refuse an update that shrinks the backup by some fraction | Refused | Misses one tenant's deletion and any overwrite. Its override ends up in the job |
| Also retain the previous version | Refused | Lost by the second run, so over a weekend |
| Also retain every version until `--keep N` | Refused | Restorable for as long as the operator chose |

The cost is a directory that grows without `--keep`. A full disk fails an update visibly and leaves every version intact.
Files are named by content, so a retained version costs one manifest and the packs and bodies that have since changed.
One changed note duplicates its pack, up to 4 MiB, so changes that touch every pack make each version a full copy of the
small bodies.

## Details

An update copies `manifest` to `manifest.V`, replaces `manifest`, removes the manifests beyond `--keep`, syncs the
directory, and only then removes files. `TestUpdateIsRestorableAfterAPowerLossAtAnyStep` takes a crash image before each
rename, sync and removal, verifies every version in it, and resumes it. If the manifest or a table of a retained version
is damaged, its references are unknown, so no file is removed.

Older backups and damaged manifests have no cluster id. Refusing them would break each existing job and the repair of a
manifest. Accepting them would leave the defect for one run. Their source is recognized by content instead: it has at least
one saved object with the same key, hash, attributes and write time.

`export` deletes nothing and replaces each file by a rename after a sync. `restore` refuses a cluster with objects.
Neither needed a change.
