# W38: a prefix restore recreated a bucket without its settings

**Found by** a model-made tester. After `restore --prefix acme/` into a cluster without that bucket, it had no versioning, lifecycle or CORS rules, so the next overwrite retained nothing.

**Cause.** The settings are in two hidden keys outside the prefix.

**Fix.** The transaction that starts the restore writes both, if the bucket has the same name and no record. The bucket gets a new id, and its versioning begins at the current version,
because the saved versions may be of another history. An existing bucket keeps its settings.

**Rejected.** The same for `--into` another name: a scratch copy would retain its objects after their deletion, outside the tenant's prefix. That case prints a warning.

**Cost.** None beyond one read and one listing.

**Tests.** `TestPrefixRestoreRecreatesABucketWithItsSettings`, `TestRestoredBucketKeepsItsVersioningStatusInAnotherHistory`. The reproduction script `prefix-restore-omits-bucket-settings` passed.
