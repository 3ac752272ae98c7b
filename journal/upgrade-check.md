# Upgrades from the real binaries of each release

## Problem

The archives of `formattest` come from a simulated three-node cluster with four objects and one token. They have no declared roles and no upload of a real
S3 gateway, and no earlier client runs against them. Release 0.5.0 converts shards to stripes and moves the tokens out of the cluster map, so they cover little of its migration.

## Options

| Option | Result |
|---|---|
| Larger archives | Not tried. One set of three directories takes 127 MB, and a checked-in image repeats one crash point forever |
| Build each release from the git history | Chosen: `scripts/check-upgrade.sh`. It needs a full clone, so `go test ./...` skips it |

## Method

The check is model-made. Each of four releases writes to three nodes, and to three voters, a gateway and four storage nodes. It stops under load, by SIGTERM or
SIGKILL, which gives 16 scenarios. With SIGKILL, one node dies earlier and lags. The data has 1,900 objects of up to 9 MiB in at least 28 shards, which the new release merges to 18 or 24. It also has tokens, a chosen id, an idempotency key, buckets, an unfinished multipart upload and an updated backup.

The new release is killed ten times, after rising random delays from 20 ms to 5 s. The check then compares every listed field and body, an old version, the change journal,
tokens and searches. It resends both transactions with the earlier and the new programs, and completes the multipart upload. Bodies are read after a garbage collection,
since a collector that misread old descriptors would delete live chunks only then. Any logged error fails it, because repair from peers would hide a rejected file.
Last, it checks usage, deletes and reverts the old objects under a retention, and replaces a node's disk. Each backup is restored into a new cluster.

## Results

No migration failed, also with `-rounds 3 -kills 25`: 48 upgrades and 1,200 kills. Three expectations of the check were wrong:

- A restored outcome has a version of the new cluster, as in 0.4.0.
- A backup of 0.3.0 has no change times, although that release listed them.
- A shorter read window does not advance a collection that is already scheduled, so the check restarts the cluster.

The first two had been cut from the manual, and are back.

Programs of 0.4.0 were compared once, outside the script. Its two examples, its `quire-chaos record` and its `quire-bench load` pass against the new servers. About 50 CLI and HTTP calls return the same exit codes, statuses and fields. No flag, default,
JSON name or exported metric of its programs is gone. `apidiff` reports the variadic argument of `ForceRecovery`, new RPCs and the removed `ReadApplied`.
