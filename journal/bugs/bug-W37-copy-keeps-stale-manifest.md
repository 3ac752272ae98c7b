# W37: a copy by `aws s3 sync` restored an old state

**Found by** a model-made tester. The tool skips the download of a file whose size is unchanged, and `manifest` was the only name of the latest snapshot.

**Fix.** Each snapshot is also published as `manifest.V`, and the latest is the highest version of the same cluster. This also keeps the earlier snapshots in a copy
that `rsync` made during a prune, which a later tester found unrestorable.

**Rejected.** Documenting `--exact-timestamps`, or only reporting the stale file.

**Remains.** A copy of a backup that is being written can have segments without their bodies. The order is that of the copying tool. `--verify` of the copy now names
the last intact version (`TestVerifyNamesTheLastIntactVersionOfAnIncompleteCopy`), and the manual gives a safe order. Restoring that version unasked was rejected: it would hide
real damage. The reproduction script `rsync-during-update` passes, but still fails with `--follow`, where it expects the copy's latest version to verify.

**Cost.** One more small file, and one listing for each read of the latest manifest. Release 0.5.0 ignores the second name.

**Tests.** `TestStaleManifestDoesNotHideTheLatestSnapshot`. The reproduction script `backup-copy-is-incomplete` passes with each of its three tools.
