# Check of direct reads, the moved commit path and the download cache

A model-made tester ran 16afe0eb as real processes on one shared machine, at a load average of 7 to 150 on 32 cores. It saw no wrong answer and no loss.
Its [reviews of changed tests](test-reviews.md) are separate.

## Three wrong tests

Nobody else has reviewed these changes.

| Failure | Cause | Change | Runs |
|---|---|---|---|
| `TestKeepDurationRetainsEachInstantOfItsPeriod` counted 5 pages | The stop interrupted a snapshot, which keeps its checkpoint and its page until the next prune | One more page only beside a checkpoint, and the former limit after a prune | Before, 2 failures in several hundred. After, none in 450, nor in 208 that varied the time of the stop; 29 of those had the fifth page |
| `TestForcedRemovalGivesUpOnlyBodiesWithFiveFragments` never became healthy | Its four random nodes had all three replicas of a shard, which the status rightly reported as lost | It selects four that leave a replica of each shard, with the same assertions | 3 of 10 failed before, and 0 of 100 after |
| The record checker reported `s3_versions` | A put without a response committed after a listing and before the next acknowledged put. That is linearizable, but the checker tried it only as the newest version | It tries each position since the previous read | The same history passes, and its corrupted copy fails |

## Runs

| Subject | Run | Result |
|---|---|---|
| Direct reads and leases | `quire-chaos run`, five nodes, seeds 1 to 3, 80 s each | 27,312 commits, no violation |
| The same | The record checker with nine nodes in roles, history and S3; 13 faults | 6,612 commits, and only the false report above |
| `Retries` | 12 workers incremented two counters under 53 kills and pauses, with fast and slow functions, deadlines and idempotency keys | 1,637 increments, each once; at most 8 attempts |
| `EndResolution` | In those runs, 435 clients with delayed connections were closed during calls, under the race detector | No race, hang or remaining goroutine; 6,003 calls got the error of a resolution after `Close` |
| Order after an unknown outcome | 5,598 overwritten and 1,548 deleted keys were read at the end | None was undone. **This proves little:** a control without resolutions passed too |
| Upload checkpoints | 25 resumed uploads with a lease of 6 s: intact, expired, torn, altered and zeroed files, changed bodies, and a stall of 14 s | Each stored the right bytes |
| Download cache | An encrypted backup on MinIO with a log of 246 MB. `$TMPDIR` had 290 MiB, or 500 of which another file took 200 during the restore. One restore was killed, and one had MinIO paused | All equal to the source. With 120 MiB it failed with a clear error, and resumed with 330 |

## HTTP callers that retry at once still collapse

The load of [the earlier check](folder-lease-check.md) ran again: 400 transactions/s, a timeout of 250 ms, immediate retries, and a pause of 3 s.

| Load average | Build | After the pause |
|---|---|---|
| 7 to 19 | 16afe0eb once, 16613bc0 twice | The full rate in the first second |
| 57 to 69 | 16afe0eb, three times | Mostly 0 commits/s to the end, 21 to 36 s later, and about as few for a second tenant. In the 10 s that were counted, calls timed out and none was refused |

So admitting the first read does not end the collapse where processors are scarce. The quiet runs may never have entered it, and 16613bc0 did not run on the starved machine.

**One hot folder collapses on a quiet machine too.** The same callers sent 100 transactions/s to one folder, at a load average of 7. After the pause, 9560beed committed 1 in 36 s,
with 11,000 reads/s of which half timed out. Release 0.6.0 committed at most a few per second. A second tenant mostly kept its rate, more so than with 0.6.0. Each ran once, and the cause was not traced.
The fix for canceled polls concerns callers that do not retry; it was only read. No test reproduces either collapse.
