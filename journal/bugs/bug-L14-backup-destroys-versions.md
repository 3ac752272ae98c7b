# A backup update destroyed versions that it was not told to remove

Found by a model-made test of the operator's tools. The manual had admitted the second trigger.

| Trigger | Cause |
|---|---|
| `backup --replace` of release 0.2.0 on a directory with several versions deleted the files of all of them, and exited with 0 | That release never reads the manifest. It accepts any directory with `packs` and `bodies`, and removes what its own version does not name |
| `--replace --keep 1` from a restored cluster pruned the source's backup, if 0.2.0 had written it or its manifest was damaged | Without a cluster id, one equal object counted as proof of origin. A restore keeps write times, so its objects are equal |

Reading found three more: an update removed the files of a version whose manifest was damaged or missing, even without
`--keep`; another cluster at the same version number overwrote a manifest without an id; and `--keep` pruned versions from
before a restore or forced recovery of the same cluster, which may be the only copy of dropped commits.

## Fix

- The packs are in `packs-v2`. All three earlier releases refuse such a directory before they write. An update renames `packs` first.
- `--keep` removes only versions that name this cluster and have no version jump after them.
- The file `source` and the earlier manifests identify the cluster if the latest manifest is damaged.
- A damaged or missing latest manifest becomes `manifest.damaged.N`, which stops the removal of files.
- A cluster whose version has jumped cannot update a backup without an id. At an equal version it must have every object.

Making `lock` a directory would also stop old programs. It was rejected because their error would invite deleting the lock.

## Tests and cost

The five tests of `internal/tools/backup/retention_test.go` fail without the fix. The reproduction scripts
`old-client-destroys-backup-versions` and `backup-keep-prunes-other-cluster` (both variants) pass.
`TestUpdatesRetainEarlierVersionsUntilKeepCountIsSet` expected the removal of a version without a cluster id, and now deletes its manifest first.

Earlier releases cannot read an updated directory, and `rsync` copies the packs once more. The retained versions take space until
an operator deletes them. A directory that only 0.3.0 has written stays open to 0.2.0 until this release updates it once.
