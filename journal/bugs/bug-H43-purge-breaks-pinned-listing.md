# H43: a purge broke a pinned listing of Python and TypeScript

**Found by** a model-made tester, as a regression of the fix of W27 that no release had. A Python listing of a tenant failed with `snapshot_too_old` after 23,000 of 30,000
keys, two minutes after a purge of one folder that its snapshot did not even contain. The same tester saw a running S3 `GET ?versionId` of a noncurrent version break after its
purge. 0.5.0 completes both.

**Cause.** A node cannot tell whose pin keeps a version, so it applies every purge below the read floor to a read without `history_snapshot`. Only the Go client sent that field,
and not for `AtSnapshot`, with which the S3 gateway reads a version.

**Fix.** Both clients follow Go's rule, in `Read` and `ReadBody`. A snapshot that the client took sends its own version. One at a given version asks for a fresh history snapshot
in its first read, and repeats the answer afterwards, which also closes W27 for them. The S3 gateway reads a version, for a get or a part copy, with that version as the history
snapshot: its lookup has just applied the earlier erasures and purges.

**Rejected.** A fresh history snapshot for every `AtSnapshot`: most S3 writes begin that way, and their first read would take another read round.

**Still open.** A client of 0.5.0 and a program's own `AtSnapshot` send no field, so a later purge ends their reads after the read window, despite a pin.

**Cost.** The first read of `get_snapshot(version)` takes one read round, so it needs a leader.

**Tests.** `PurgeDuringPinnedSnapshot` and `PurgeOfPastVersion` of the conformance suite failed for Python and TypeScript before the fix, and passed for Go.
`TestRunningGetOfANoncurrentVersionOutlastsItsPurge` failed after 24 of 48 MiB. Its first form failed under the race detector, because it called `Serve` twice on one server.
The reproduction script `purge-breaks-pinned-listing` passes (one run). The tester's script of slow readers got 88 of 120 MiB of the version before the fix, and all after it.

**A version older than the read window** was then tried by a model-made tester: its download broke when that version was deleted. It cannot be pinned, and a replica applies every erasure once the history snapshot is
below the read floor. A pin request now has `history_snapshot`, which the node pins instead, and the S3 gateway and `?snapshot=` state the snapshot of their lookup. That costs a get by version id one more read. The gateway does so only after `finalize-upgrade`: at first it did always, and [the check of W41](bug-W41-ignored-fields.md) then refused such a get, and every pin, on nodes of 0.5.0.
`TestOpenReadOfARetainedVersionOutlastsItsErasure` shows it. The tester's script `erasure-breaks-running-download` passes for both deletes (one run). [H95](bug-H95-purge-ends-download.md) covers a purge.
