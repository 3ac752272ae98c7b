# H26: a full `$TMPDIR` hung a backup command

**Found by** a model-made tester. The command also ignored SIGTERM. The shipped Kubernetes pod had no writable temporary directory at all.

**Cause.** Pebble retries a failed flush without end, and blocks writes once its memtables are full.

**Fix.** The scratch file system records a failed write and reports success to Pebble, so no call blocks. Each call of the database then returns that failure,
which names `TMPDIR`. No write waits for a compaction. The pod has an `emptyDir` at `/tmp`.

**Rejected.** Pebble's listener alone: it reports the failure, but cannot release a blocked writer.

**Cost.** None in the formats.

**Tests.** `TestFullTemporaryDirectoryFailsEachCall`. The reproduction scripts `backup-hangs-on-full-temporary-directory` and `kubernetes-pod-has-no-temporary-directory` pass.
The manifest was not applied to a real Kubernetes cluster.
