# Reviews of changed tests and rules

A model wrote this review. It had written none of the tests or code under review. The changes that it made itself are
listed at the end, and nobody else has checked them.
Each section gives the test names and verdicts of its time. [Known issues](../docs/known-issues.md) lists the bugs that are open now.

## Tests that were changed after a failure

| Change | Verdict | Result |
|---|---|---|
| `TestLeaseLetsASlowTransferFinish` makes 400 commits, not 200 | Stricter than before: it now asserts that the transfer is still running. With the lease disabled it fails | Kept |
| `TestDamagedFiles` waits one journal retention between nodes | It hid a product defect | Replicas copy the journal back (range-transfer.md), and the wait is gone |
| 88% of the deleted bytes must return, not 99% | Exact. Packs may stay 90% live, so with half deleted, a ninth of the deleted bytes may remain | Kept |
| The churn test bounds the shard store absolutely, and later the packs and the chunk index | Too loose; see below | The store has the 25% limit again, and the other two bounds are tighter |
| The full-disk test stops the load before it waits for space | The stop is right: a pin must keep its bodies. The further minute for a pin's lease hid a product defect | Fixed, and that minute is gone |
| The load commits only at snapshots within half the outcome retention, and resends only within it | Right: beyond the retention no outcome can be learned, so the history cannot be checked. Half of it, 15 to 90 s, still exceeds the conflict window of 4 s. `TestResendAfterLostReply` covers expiry | Kept |

The repair scenarios did not tell the checker the journal retention, so an early `journal_truncated` passed. They do now.

### Pins that outlived their snapshot

`Close` canceled a pin request in flight and sent the removal at once. The removal could reach the log first, and the pin
then stayed for its lease of 60 s. `TestCloseDuringThePinRequestLeavesNoPin` reproduced it. The client and the HTTP
download now wait for the request. A pin still expires instead if its request takes over a second, or the removal fails.

### Churn

garbage-collection.md attributes the store's size to checkpoints. Half of it came from the load, which keeps snapshots
open for up to 3 minutes, longer than a phase. Peaks of the fourth and later phases:

| Snapshot lifetime | Runs and phases | Stores, MiB | Packs, MiB | Chunk index, KiB |
|---|---|---|---|---|
| Up to 3 minutes, with the pin defect | 3 of 13 | 118 to 177 | 13 to 44 | 120 to 226 |
| Up to 16 s | 4 of 10 | 68 to 82 | 6 to 10 | 69 to 130 |

The test now uses 16 s. The limit for packs fell from 180 to 45 s of writes, and for the index from 270 to 150 s.
The index still grows by about 7 KiB per phase over three nodes. That is Pebble's manifest, 2 KiB per node and phase,
which Pebble rotates by size.

## The voter recovery rule

| Change | Verdict |
|---|---|
| A recovering voter rejects pre-votes for closed terms | Safe. It grants nothing, and only makes the sender adopt a higher term. The model now lets any admitted node do so |
| A lost disk answers with an empty log | Safe with 3 voters within the fault limit. **Unsafe with 5**, and too lenient with known damage. Both are fixed |

The model's lost nodes may go on running, since a retired id or another process at an address does not prove that the old
process has stopped. It found this: leader A replicates to B. B rolls back, takes A as lost, and hears from C, D and E. A
replicates to C and commits, counting B. B, D and E elect B.

| Fix | Verdict |
|---|---|
| Use the answer only if f disks are lost | Five voters would wait for an operator after a power cut with one dead disk |
| The others ignore the lost id | A restart forgets it, and a disk that was only mounted late is shut out |
| The others first adopt a term above all that were heard | Chosen. It costs one more round of queries |

A damaged voter and a lost one formed a majority with the third, although both faults were known. A lost disk now counts
as damaged, so that cluster waits. `internal/ordering/consensus/lostdisk_test.go` has a test for each fix, which fails without it.

A lost disk and an old image on 3 voters still lose commits, as two old images do. The model has a fixed configuration. By
argument, a removed voter whose address is reused also counts as lost for voters that missed its removal.

### The model

voter-recovery.md reported no violation for 5 voters, 2 terms, 2 campaigns and 2 restarts. That was wrong: the unchanged
model stops at the listed 17,998,553 states with one. B rolls back and hears from C, A commits on C and rolls back, and B
hears from A, D and E. The node is not affected, because its second round asks C again. The model had one round, and
discarded only the restarted node's answer. It now has the real condition, and the one-round rule is a test that must fail.

| Voters | Lost | Terms | Campaigns | Restarts | States | Violation |
|---|---|---|---|---|---|---|
| 3 | 0 | 3 | 4 | 4 | 10,831,178 | none |
| 3 | 1 | 3 | 3 | 2 | 1,395,141 | none |
| 5 | 0 | 3 | 3 | 1 | 25,729,156 | none |
| 5 | 0 | 2 | 2 | 2 | 65,841,788 | none |
| 5 | 1 | 3 | 2 | 1 | 4,776,820 | none |
| 5 | 2 | 3 | 2 | 1 | 6,465,127 | none |

The model treats the fence term as synced, and the node does not wait for that sync. A voter that loses it has restarted,
and recovers first. That case rests on this argument only.

## Random simulation

`TestRandomFaults` passed on seeds 100000 to 100999 before these changes, and on 541 seeds from 101000 after them. Each seed
ran one cluster size: 3 and 5 nodes for 40% of them each, and 1 and 12 nodes for 10% each.

## Changes by this review that need a second reader

- `TestSteadyChurnLevelsOff` and the model, as above.
- `TestChangesComeFromAnyReplicaThatHasThem` throttles the new replica, which otherwise has the journal at once.
- `TestHotTenantSplitsByLoad` reads distinct keys. The gateways' read cache had begun to absorb its 200 repeated ones, so
  no replica had any load.

## Second reading

Another model, which wrote none of these changes, read them at 170b25a.

| Change | Verdict |
|---|---|
| `TestSteadyChurnLevelsOff` | Accepted. Its premise needs pins that are shorter than a phase, and `TestCollectionKeepsPinnedChunks` covers pinned bodies. In one run packs peaked at 12.7 and 8.3 MB against a limit of 17.3, and the index at 101 and 91 KB against 143, so the bounds have little margin to remove. A pack leak below about 3% of the stored bytes passes |
| The model with two rounds | Accepted. Discarding a round when a voter restarts before its answer matches `isStableSince`, and the one-round rule is a negative test. Read only: the large bounds were not run again |
| The fence | Accepted; no counterexample. The model raises later voters to the highest term heard, whereas the node sends a fixed term. Five voters with a lost disk are checked only with `-consensus.fullmodel`, and with one restart. The unsynced fence term still rests on the argument above |
| `TestChangesComeFromAnyReplicaThatHasThem` | **Weaker than before.** The throttled replica answers `unavailable`, not `journal_truncated`. A router that stops at the first truncation passed every earlier test of the package. `TestPartitionedReplicaWithAGapTruncatesNothing` now fails for it |
| `TestHotTenantSplitsByLoad` | As strict. The folders, request rate, timeout and assertion are unchanged, and reads that a gateway answers are no load on a shard |
| The builder's three recovery tests with fixed placement | As strict. No assertion changed, and their premise is that the partition stays on its builder. `internal/testing/indextest` covers outages with the real placement |
| Resends stop at half the outcome retention | Right. Only retentions below 60 s are affected, and the guarantees let a later resend run again. The load does not resend in the second half of such a retention |

## Tests that changed after 0.1.0

These verdicts are model-made. The model had written none of the tests or the code, and read every changed or deleted line
of a test since the release. Another model checked its replacements; see below the table.

| Change | Verdict | Result |
|---|---|---|
| `TestRandomForcedRecoveries` skips a run if over f nodes stop and the status reports unavailable data | **Weaker.** It was meant for 1 seed in 300, but ended 6 of the first 40, whose markers were readable. It checked no answer, and the skip inside the bubble was reported as a pass | A run ends early only if the listing also fails with `unavailable`, and its answers are first checked against the outcomes. Seeds 0 to 59 pass in full, and 255 takes that path |
| `TestFollowersLearnCommitWithoutTickOrSync` allows at most 20 syncs, not exactly 20 | **Weaker.** With shared syncs the follower made 6, which left room for 14 syncs of the commit index | It also runs with entries 11 ms apart, and expects exactly 20 then |
| `TestNoWriteLiesBetweenTheEquivalentVersionAndTheSnapshot` checks the oldest equivalent version | **Weaker in one bound:** `FindEquivalentVersion` could exceed the snapshot | Restored |
| The turn table's tests were rewritten with its interface | Order, expiry and cleanup are as strict. A lone turn now holds back writers by design. **Lost:** a wait that times out returns `overloaded` | `TestTakeTurnThatTimesOutIsOverloaded` |
| `TestFailedManifestSyncStopsPebbleWithoutPanic` lets the flush end | As strict for a node. It requires `onFatal` first, and `TestFailedManifestSyncIsNeverAcknowledged` checks the chunk index, a node's only user of Pebble. The reference shard store, which no node uses, has no such check | Kept |
| `TestPartitionedReplicaWithAGapTruncatesNothing` waits for `ErrJournalGap` | Stricter: every read must be `unavailable`, not only one with an option | Kept |
| The oversized record's keys have distinct ends | As strict. Equal ends are stored once, so the old record is within the limit | Kept |
| Forced recoveries state a position; the wall clock check covers S3; the S3 fixture lists hidden keys; listings are joined | Stricter | Kept |
| The planner's model has one more event; one query server is parallel; `ResolveVersions` joins the reviewed fields | Each adds a case, and no assertion changed | Kept |
| Scans clone their entries; the read cache's tests use its generic form | The interfaces changed, and the assertions did not | Kept |
| `StartRecording` is exclusive only without a prefix; the pause, handover, fault property and full socket tests moved code into functions | The same limits, seeds and assertions | Kept |

Benchmarks changed too, and assert nothing. `TestSteadyChurnLevelsOff` is unchanged; deferred-checkpoints.md has the cause of its
failures. `TestGrowthFromOneNode` passed 20 of 20 runs after "Balance open and sealed blob groups separately".

### Second reading of the replacements

This verdict is model-made, by a model that wrote none of the four replacements: all are accepted. The recency, sync and turn
tests are at least as strict as in 0.1.0, except that entries 1 ms apart may share syncs by design; a planted sync for the commit
index and a planted wrong error code each failed their test. `TestRandomForcedRecoveries` checks the recorded answers of every
seed (0 to 5 and 255 were run), and only a run with over f stopped nodes and data reported unavailable omits the final join
and the requirement that a read, a search and a watch each answered.

### The upgrade, with real processes

Three nodes of 0.1.0 with 60,000 objects were killed at 1,000 commits/s, and restarted on the new binaries. The audit, text and
path searches, an S3 object and the completion of an unfinished multipart upload were right. A watch repeated the 24,687 events
that it had seen before the kill. The old CLI and `quire-bench` worked against the new servers, and the new ones against the old.
0.1.0 refused a voter's upgraded directory, and changed no file.

A cluster with one and then two new nodes had no leader, and passed the audit after the third. But no log named the cause, and
`cluster status` advised a forced recovery. The newer node now logs it once a minute. The status still says "does not answer".

## Tests that changed after 0.2.0

These verdicts are model-made. The model had written none of the changes, and read every changed or deleted line of a test, the
checker and the recorder from 525c4b7 to 4f818f0. Nobody else has checked its own changes, which the last column names.

| Change | Verdict | Result |
|---|---|---|
| The recorder no longer marks the first listing of `Transact` as fresh | **Weaker.** It exempted retries and partial listings too, and nothing checked what `Transact` returns | Only a whole folder in the first attempt is exempt, and returns are checked; see below |
| The turn table's tests were rewritten | **Weaker.** Nothing checked `MaxHold`, the skipping of an absent waiter, that writers cannot starve a turn, or two holders that write into each other's folders | Three tests restored. Removing each of the first three rules fails one. The cycle was detected at once, and now ends by a timeout after 600 ms |
| Two turn tests of the gateway open all connections first | Right for `TestLongQueueKeepsItsOrder`: without it two early transactions swap in 9 of 10 runs. **Weaker** for `TestWritersFromOtherGatewaysAbortNoTransaction` | Removed from the second, which passed 60 of 60 runs |
| `LocateShards` left the calls that refuse a prefix token | **Weaker.** Its narrowing had no test, nor had the confinement of `ConfirmSnapshot` | Both are tested |
| The checker accepts version gaps | Sound, since the fixture requires one gap per forced recovery. But it had no negative test, and rejected a documented refusal | Five cases added; see below |
| Only generated ids expire, in the checker, the certifier's model, `TestResendAfterLostReply` and `TestResendReturnsTheFirstOutcome` | Stricter. A chosen id must return its version past the retention, and expiry is still tested with a generated one | Kept |
| `TestSteadyChurnLevelsOff` subtracts 29 bytes per chosen id | As strict for all other bytes. The count is the node's own metric; `TestStoreMatchesMap` checks that generated ids leave the runs | Kept |
| Two forced recovery tests no longer expect the lost version again | Stricter. Every node must refuse that version, and answers at the new one are checked as before | Kept |
| `TestRemoveRefusesToLoseData` restarts the node before it removes it | Stricter about loss. By design, a dead node whose peers have all restarted is no longer removable by a plain removal | Kept |
| The test of the evaluator's limits became a deadline test, and `TestBadQueriesAreRefused` answers a wide prefix | Right: the three limits are gone, and the wide prefix must find its hit. No test of the evaluator bounds the memory of one evaluation | Kept |
| `TestEvaluationsAreBounded`; the admission queue's tests | Stricter. The three old queue cases remain per flow, and a property test bounds the held cost | Kept |
| The heap limit's values; the watch limit follows memory; pin and lease hold limits | New rules with exact expectations. The pin limit has its own tests | Kept |
| The test of `lazyDeadline` was deleted | The type was deleted too | Kept |
| Terms, names in text search, text detection, the options of recursive writes, S3's reserved name, the report of a canceled run | The expectations follow changed behavior and are as exact. The checker still has its own tokenizer and scores | Kept |
| The placement model accepts one copy of an item after an old image | It applies only to the new event, and losing the last copy still fails | Kept |

### What `Transact` returns

A read-only call is recorded as a fresh read at the version of its result, so `fresh_snapshot` and `snapshot_read` check it. A call
that returns an error has no such version. The new rule `current_reads` requires that nothing on which its last attempt
depended was overwritten between its snapshot and the newest version seen before the call. Requiring a fresh snapshot would be
wrong, since a stale snapshot of an unchanged folder is legal.

A replica lags by milliseconds, so the workers make these calls right after their own commit, on a key that it wrote.
`TestRandomFaults` on 3 and 5 nodes, seeds 1 to 3:

| Planted defect | Runs that fail | Violations |
|---|---|---|
| None | 0 of 6 | 0 |
| `Transact` never confirms a stale snapshot | 5 of 6 | 64 |
| The gateway confirms a changed snapshot | 6 of 6 | 44 |
| `Transact` returns a commit's refusal from a stale snapshot | 5 of 6 | 15 |

With a random key of the folder the last defect gave 9. One run can miss a defect, so each planted case has four.

### Commits inside a version gap

`TestForcedRecoveryEndsTheWaitForADeadVoter` failed once with the old load, and in 15 of 20 runs with the new one. The load draws
old snapshots by subtracting from the newest version, which lands in the gap. Such a commit or resolve gets `outcome_expired`, as
documented, and the checker called that an early expiry or an unresolved id. It now accepts that reply only for a foreign snapshot
and an id without an earlier decision; `dense_versions` still shows that nothing committed. The test then passed 40 of 40 runs.

### Scenarios without a conflict

The new calls shift each worker's random sequence. `TestExhaustedDisksRefuseEveryCommit`, whose load commits for about 3 s, then had no
visible conflict in 28 of 30 runs, which the fixture requires. The seed and the requirement stay: the load now continues after
a scenario until it has had one.

### Text search in documents

This review is model-made. The model had written none of the changes, and read every changed test line of bfdd18e, 6e10b52 and
e9c82e8. No check was weakened. Nobody else has checked the cases that it added.

| Change | Verdict |
|---|---|
| The checker's model matches and scores file names | As strict: totals, order and scores stay exact. But no test ran the rule, since the load's names are `n0`, `n1` and so on. One valid and four doctored histories now do. With `n1` temporarily in the vocabulary, `TestRandomFaults` passed on seeds 1 and 2, and failed on both when the model ignored names |
| The chaos vocabulary expects `3 14`, `munchen`, `munze` and `отчет` | Follows from splitting at punctuation and removing accents. The spellings and their order are unchanged, so seeds draw the same bodies |
| The tokenizer's examples and reference; `muller` matches | Follow from the same rules. Expectations are still exact, and `mueller` is the new negative case |
| The query fixture expects `unindexed`; the segment test alters both versions | Stricter |
| Builder, gateway and root tests exclude a body with `application/x-binary` | Follows from the rule that bytes decide the format. Each test still has an excluded body. The gateway's table does not assert `IsDocument` |
| The CLI finds three hits, not two; the corpus scan includes names | Follow from matching names. The CLI's order is still exact |
| `TestNoDecisionUsesTheWallClock` exempts `numberformat.go` (8afbdee) | Right. It formats a cell's date in UTC, and reads no clock |

The chaos load has no documents, and the checker does not compare `unindexed`, so neither is checked under faults.

## The fixes after 0.3.0

This review is model-made. The model had written none of the changes, and read every test, fixture, checker, planted defect and CI step
that lost a line since 9ae7499. No limit, timeout or seed of a fault test was loosened.

| Change | Verdict |
|---|---|
| The placement invariant "some group is writable" also needs enough hosts up | **Restored.** It took that number from the planner under test. The exemption now applies only if nodes share a host |
| `TestEveryReleaseOpens` tolerates the warning about missing outcomes | **Restored.** It also did for 0.3.0, which has outcomes. The warning is now required for 0.1.0 and 0.2.0, and forbidden later |
| S3's `requireNativeKeys` ignores bucket records, date records and receipts | **Restored** for receipts: five tests count them, so a refused or aborted completion may leave none |
| `TestReplicasGetBundlesWithTheFeed` needs exactly 3 deliveries for only 3 of 10 bundles | Weaker, with need: 34 of 500 bundles arrived a fourth time, and 4 of 10 in one run. All ten must reach exactly three replicas |
| `TestWritersFromOtherGatewaysAbortNoTransaction` opens its connections first; the warm-up may retry | The old test was wrong, since turns are advisory. Without the writers' wait it fails 5 of 5 runs |
| `TestNoMajorityForgetsACommit` forces a recovery after emptied disks | A deliberate loss of availability. It also requires the refusal before, and the checker still excuses no lost commit |
| The lost-disk fence's test and model variant are deleted | They went with the fence. The model now allows a lost disk and old images together, and shows the old rule unsafe |
| Drains state a lower fault tolerance; a sole voter gets a seed before it grows | Both follow new refusals. Old images still start without seeds. Growth from one node now restarts that node |
| Five planted defects of stale snapshots became three | The client's confirmation is deleted. `ConfirmSnapshot`, which 0.3.0 clients call, keeps two direct tests but no longer runs under faults |
| `TestCloseDuringThePinRequestLeavesNoPin` uses fresh snapshots; the backup test blocks a link | `SnapshotAt` now waits for its pin, and the read window bounds `PinDelay`. Without the wait in `Close` the first fails 5 of 5 runs |
| S3 tests set `StallThreshold` to 1 h, hide `WriteTo`, and half-close only a short body | Needed on a real clock. A half-close now counts as a disconnect. The late-write tests set their own threshold |
| Forced recoveries expect rejoins; first attempts must be fresh; backups compare more fields; old data opens without logged errors | Stricter |
| The certifier model, token, key variable, backup retention, `DELETE` body, hyphen and mail footer cases | They follow deliberate changes. The cases of the test of the text flags moved to the extraction package |
| Six more files may use the wall clock | They report, record or digest times, or evaluate a date that a request states |
| CI runs steps concurrently, and race tests with a runtime overlay | Every step remains and still fails the run. The timeout of a package's tests rose from 10 to 30 minutes |
| The planted defect `trust_cached_segment_header` was adapted, but went undetected in 5 of 5 runs | **Restored.** Its test relied on `Open` refusing an active segment with a successor, which `Open` now recovers. The test checks the headers itself |
| `TestSlowTransfersCompleteNearTheLinkRate` bounds the duration instead of forbidding hedges | Trial hedges are deliberate. One duplicated piece costs 25%, the bound is 10%, and it now covers the slower link too |
| `TestReadsFitTheDefaultGRPCLimit` states a length; 2,048 renewals may be in flight | The first is weaker because a fix was undone, and its old case is a known-issue test. The second is still exact |
| `TestTransfersShareTheMinimumBuffers` waits for buffers for 3 minutes, not 30 s | It injects no fault, and runs on a real clock. A leak or deadlock outlasts any timeout |

By default `knownissue.ExpectFailure` skips whatever the result, so only CI's report shows a known-issue test that passes or fails for another reason.

`TestOnlyTheJournalAdvancesTheKnownVersionAfterAStall` was read by a model that did not write it. It keeps the delays of the test that it replaces, no longer lets a resumed transfer end a stall, and checks exact versions. It is stricter.

## A retained commit that no member had applied

This review is model-made, by a model that wrote none of the changes. The old `TestForcedRecoveryAfterACrashUnderLoadKeepsEveryNode` was wrong, not the system:
a recovery keeps only the versions that a reachable node knew as committed. The new test keeps the seeds and delays, and still requires the acknowledged values on every node.
**It is as strict only if its exemption is limited to seed 1**, which restarts the members; the reviewed condition, `seed/2 == 0`, also covers seed 0. In 800 instrumented seeds without a delay,
no member had applied the commit in 28. The version was refused in all 12 with restarted members, but valid in all 16 without a restart, where the old assertion therefore holds.

96bfd0f and 678e153 only add or tighten assertions. Their tests pass, and the planted defect `trust_cached_segment_header` is detected.

## The fixes after 7ff486d

This review is model-made, by a model that wrote none of the changes. It read every changed or new test, fixture, checker, load generator,
planted defect and CI step. Each known-issue test of 7ff486d remains or has a successor. Those that the table omits are as strict as before.

| Change | Verdict |
|---|---|
| `TestRewindPreservesAReplicaThatMayHaveRetainedCommits` was deleted, but the code that it tested remains | **Restored**, in the scenario that still preserves a replica |
| The shared-zone test measures a put after a graceful stop | **A bug**, [since fixed](bugs/bug-crash-in-shared-zone.md). After a crash the put took 2.5 s |
| The voter model stores 64-bit fingerprints with a random seed | **Restored**: exact keys, except with `-consensus.fullmodel`. CI runs both forms |
| The journal read error test always commits during the error | **Restored** as `TestJournalReadErrorWithoutLaterCommitsKeepsItsHistory` |
| On disks full of metadata, a recursive delete after 90 s replaced a single delete within 75 s | **Restored**: a single delete comes first, after 20 s and without a retry |
| The peer frame test used another method, the turn waiter test a listing, the revocation test one connection | **Restored**: `Commit`, `Get`, and 45 connections on all lanes |
| `TestExhaustedDisksRefuseEveryCommit` removes the ballast itself; `TestBallastFollowsFreeSpace` checks sizes | Right: the ballast now shrinks in steps. The assertions of the first are unchanged. The second runs only on Linux |
| A gRPC `ReadBody` without a length returns 2 MiB of a 5 MiB body, not 4 MiB | Deliberate. A stated length of 4 MiB and the checksum are now checked too |
| `TestRecordLimits` allows for tombstones; a date test sleeps longer; one more file may use the wall clock | They follow deliberate changes. The gateway's limit of 100,000 writes keeps its tests |
| The CLI's late-write test does not delay an import's first commit | Right: every commit that names the contested key is still delayed |
| The checker verifies page token expiry and unindexed counts; a quarter of the load's text bodies are HTML | Stricter. The generator draws the same random numbers |
| The planted defect `collect_leased_chunk` follows its line | The same defect |
| `expectRecovery` asserts on the status that ended its wait; test binaries run every subcommand of `quire` | As strict. The assertions are unchanged, and child nodes now start a real extractor |
| `TestRandomlyCombinedLoadsEndNoProcess` adds document loads, and no longer ends the loads after 5 s | Stricter, but the added draws changed the combinations of its seed. **Restored** with a separate generator. It runs on real processes, so its bounded retries depend on the machine |
| The new `TestChildIsKilledBeforeTheHardMemoryLimit` could reuse the killed child's connection | Found by reading; it now waits for that connection's error |

The new tests measure durations only in simulated time.

## The fixes after 9c9c64e

This review is model-made, by a model that wrote none of the changes. The changes that the table omits only add tests or cases.

| Change | Verdict |
|---|---|
| Two date tests write their objects 6 s apart, not 5 s | Justified: the documented margin grew from 2 s to 6 s. The assertions are unchanged, and 6 s is the smallest interval that must match |
| The workers of `TestPutsCommitBetweenTheLocksOfSlowTransactions` have a recursive write | **Weaker.** The bound on put latency under the old workload is **restored** as `TestPutsCommitBesideSlowTransactionsWithoutRecursiveWrites`. The other check fails there, with 1 slow commit instead of at least 2. That starvation is a [cost of the fix](bugs/bug-H8-disjoint-locks.md), and has no test |
| The expected failure that became `TestLateCommitUndoesNoPartialNameDelete` uses `acme/ab`, not `acme/a` | Justified: it fails as expected. The old case now passes, and is **restored** as `TestLateCommitUndoesNoDeleteOfAOneCharacterPartialName` |
| A test that a rebuild cancels no extraction replaced `TestRebuildFinishesWhileDocumentsAreOverwritten` | **Weaker.** It fails without the fix with 2, 8 and 32 cores, but does not require a rebuild to end during writes. The old test is **restored in part**: it overwrites every 15 s, not 8 s, with extractions of 10 s. That form fails without the fix with 2 cores, but not with 32. The original failed 5 of 6 runs with 2 to 8 cores, 3 of 6 with 16, and none of 6 with 32. So overwrites that outpace extraction still delay a rebuild, and no test bounds that. It ended within 100 overwrites in 8 of 8 runs, and in 4 of 4 without the fix |
| `runWithUndialableNode` calls `refuseDials`; the lost-upload test calls `runWithLostUploads` | As strict, with the same faults and assertions |
| `TestPutWithADelayedBodyUndoesNoPartialNameDeleteOfAToken` orders its cases | Stricter: the assertions are the same, and no longer depend on map order |
| CI runs the voter model concurrently with other steps | Every step remains, and a failure of a nested step still fails the run |

## The fixes after f7230d1

This review is model-made, by a model that wrote none of the changes. It read every change to an existing test up to 47335bd, and ran the doubtful old forms against the new code.
All 23 known-issue tests of f7230d1 remain or have a successor. CI, the scripts and the planted defects are unchanged, and all 27 defects were detected at eed1b6a.
The changes that the table omits are as strict as before. Nobody else has checked the restorations.

| Change | Verdict |
|---|---|
| After a failure, `TestSpanningWritesAndSlowTransactionsAllCommit` lost `LimitRetriesToTimeout`, and its deadline doubled | **Weaker.** The deadline and the limit of the puts are **restored**: 60 runs took at most 169 of 300 s. The move was **a bug**, [since fixed](bugs/bug-H8-lock-waits-and-order.md) |
| The slow-clock test has three voters, not one | **Narrower.** The old form fails, also with a real clock step. **Open bug**: `TestKnownIssueNativeWriteAfterTheSoleVotersClockStepsBackAnHour` |
| The extraction memory tests let the child spill its buffers | **Weaker**, since spilling would hide new copies of a nested mail. **Restored** for that test. Without spilling, the large PDF file takes 534 MiB. That was a bug, [since fixed](bugs/bug-C7-index-memory.md) |
| After a recovery with an uncommitted entry, two storage nodes restart 30 s later | **Weaker** in timing, with more assertions. The simultaneous restart is **restored** as a second case of both tests |
| The removal after a peer's restart cuts the power of both nodes | Another fault. The kill beside a graceful restart is **restored** as `TestRemovalAfterAGracefulPeerRestartNeedsNoForce` |
| The small member gets one round of 64 MB, not four, once the gateway knows its size | The rounds are **restored**. The old form passes 3 of 3 runs, because every commit is refused. The time before that heartbeat is a known issue |
| In two rewind tests, the recovered voters do not list the later nodes as seeds | Justified. The old forms fail with a deliberate refusal, which has its own test, and the new ones follow its advice |
| A damaged last commit beside an old image may be readable, or unavailable | As strict: `not_found` still fails. This test does not require the repair |
| `TestRebuildDoesNotWaitForDeletedDocuments` replaced the test that a rebuild cancels no extraction | Justified. The old form fails only because it demands the extraction of a deleted document. The overwrite test has its 8 s again |
| `TestCommitWithASlowBundleHasARecentChangeTime` replaced the date test of a large commit | Justified. The old form fails, but sent no commit, and assumed a delay that the leader now refuses |
| The known issue of unused seeds has three, not one | Justified. The old form passes 5 of 5 runs, and a regular test has two |
| The tests of a stalled recursive commit, a split and a damaged PDF stream have more cases | Stricter. Their old forms pass |
| The new `TestCopiesOfLongKeysFitTheSmallestNode` went from 60 to 50 copies, and omits the executable's pages | **Weaker, and restored in part**: it makes 60 copies again. With those pages, 20 runs peaked at 426 to 483 of 512 MiB. That is no bug, but too close for a test on real processes |
| The member that returns with less memory is measured until it has caught up, not for 60 s | Stricter: it adds incompressible commits and a replay. The old form passed its one run |
| `TestImportWithoutSpaceIsAbandoned` replaced a case of the full replica's test; the lost-body test expects equal counts across a rebuild | They follow deliberate changes, and still check the final contents |
| The log store's injector has a mutex; the S3 gateway's old cluster is halted, not closed; one more file may use the wall clock | As strict. The assertions are unchanged, and that file sets change times |

Three further known issues had left the README, although the manual or the journal admitted a remainder. Each has a row again, and a test:
`TestKnownIssueDamageInALargeEncryptedPDFIsNotReported`, `TestKnownIssueTransactionAboveTheLockHoldLosesEveryConflict` and `TestKnownIssueCrashOfAZonesOnlyStorageNodeDelaysWrites`.

## The fixes after 47335bd

This review is model-made, by a model that wrote none of the changes. It read every change to an existing test or harness up to b0b116e, and ran the old forms against the new code.
The restorations of 560a8b7 and 437497d only add workload, cases or limits. CI, the scripts and the planted defects are unchanged. Every known-issue test failed for its stated reason.
The changes that the table omits only add tests or cases. Nobody else has checked this review's own tests.

| Change | Verdict |
|---|---|
| `TestWaitsForLocksDoNotExhaustTheRetryTimeout`, a former known issue, makes 100 moves, not 500 | **Weaker, and restored.** 10 of 10 runs pass. With `-short` it makes 5, where the old form was skipped |
| `TestDamagedFiles` and `TestUnreadableFiles` are unchanged, but the Raft metadata now has a copy | **Weaker**, since that case no longer needed a repair from peers. **Restored** as a case that damages both files, which passes 50 of 50 runs of each |
| The consensus tests of damaged or missing metadata damage both copies | Justified. Two old forms fail only because they demand a refusal of a log that is now intact. One damaged copy has its own tests |
| The known issue of the longest log removes both copies, after a compaction | Justified. The old form passes 5 of 5 runs, and a regular test removes one copy |
| The known issue of an early timeout on a contended key became cases of `TestCommitWithAnEarlyTimeoutUndoesNoNewerWrite` | Stricter: the same check, also with a snapshot |
| `TestRankedSearchIsChargedForTwoPages` replaced the test of a charge for every partition | Justified. The old form fails because it demands the charge that refused legal pages. The new one fails without a charge, and also checks the hits |
| The listener that delays commits buffers 64 KiB | As strict: a delayed commit now arrives whole. The CLI's earlier late-commit test passes with either listener |
| The test of forwarded reads calls the new peer method; a known issue of lost bodies stops placement before it sets partitions | As strict. The assertions are unchanged |

The journal admitted a remainder that had no test and no row in the README. It is an **open bug**: `TestKnownIssueMoveBehindManyLockHoldersExhaustsItsAttempts`.
One fixed refusal had no test. `TestTxnCopiesTheDirectoryOfItsTokenWithoutAFinalSlash` fails without that fix.

## The fixes after 3abe91e

This review is model-made, by a model that wrote none of the changes. It read every change to an existing test or harness up to c60c2d9, and did not run the old forms.
CI, the scripts and the planted defects are unchanged. Nothing needed restoring. The changes that the table omits add tests or cases, move code, or turn a known issue into a normal test.

| Change | Verdict |
|---|---|
| Two checks that `ReadBody` and `Watch` fit the default gRPC limit are known issues, and a third expects 4 MiB | **Weaker**, and justified: they passed only by shortening the answer, against the schema of 0.3.0. Both keep their sizes, and have a row in the README |
| `TestLargePDFWaitsForSpillSpaceOnTheSmallestNode` replaced a known issue | The same peak limit, in the child that refused. **Narrower**: it no longer demands the text without spill space |
| The large encrypted PDF file is skipped with `-short` | **Narrower** in the race run only. The normal run has the same file and limit |
| The lost-body test expects `damaged` beside an intact duplicate | Justified, since the old count depended on partitions. The counts stay exact, with one more check |
| Two recovery tests take the operator's step for the later voters | Justified. The old forms demanded the loss of acknowledged commits. All assertions remain, and a divergence after the step fails |
| The test of a large body's admission reads its counter later | As strict. Simultaneous admissions now count against it, with the same exact count and hold time |
| Test clients may write hidden keys | As strict: they could before, and so still reach the node's checks. `TestProgramsCannotWriteHiddenKeys` uses an ordinary client |
| The format tests add a version offset; two more files may use the wall clock | As strict. The offset is 0 for the old archives, and those files handle S3 dates |
| `TestUndecidedIDWithANewerSnapshotSkipsNoValidation` expects an abort, not an unknown outcome | Stricter. It still checks the body |

The review also read the tests that 8a64b4f named in the guarantees. Two rows named a test of something else: a changing file in `put` instead of `import`, and JSON syntax instead of unknown fields.
The `ETag` row lacked a test of a changed body, and the rows of exit codes and of a backup under load said more than their tests. All five are corrected.
No named test sent a request without TLS to a node with a key. `TestClusterKeySecuresClientsAndPeers` now does.

## The changes after 0.4.0

A model that wrote none of them read the diff of every existing test, test package and CI script from f424fbf through a2888cd0. The changes that are not listed
follow an API, or only add cases. No seed, timeout, bound or workload size of a fault test was loosened.

| Change | Verdict |
|---|---|
| The voter model counts a lost disk toward the faulty minority, not in addition to it | **Weaker**, as the promise [now is](lost-voters.md#what-it-gives-up). It equals the fault model, and two new unsafe variants must fail. The witnesses are outside the model |
| After a violation, b6dd3cb4 made the model fence a round that survives a lost voter's restart | Justified: the code compares incarnations. But that bound, five voters with one lost and two restarts, is **unverified**. The review's run was stopped at 8 GB |
| Tests of the stream replace those of the feed's polls | They keep the cases of spacing, failover, truncation and a bundle with a wrong hash. Their time bounds were not compared |
| `TestRebalancingKeepsAnswering` has a tenth of its partition limit | As strict. Its 600 notes still split only for balance, with the same assertions |
| `TestNoMajorityForgetsACommit` resumes instead of forcing a recovery | Stricter: no version gap is excused, and a new case must return alone. With f emptied disks and only voters it still needs an operator, unlike in 0.3.0 |
| `TestLostDiskAndDamagedLogFormNoMajority` keeps the dead leader's link blocked | As strict. It fails once a damaged log counts as an answer |
| Fault tests have the initial version gap, confirm snapshots, and combine an outage with emptied disks | Stricter. This undoes the weakenings of 93acd450, cb28826d and c13185da |
| S3 tests have the default stall threshold, and their SDK repeats a refused stalled write | Stricter than the hour of 23a8c54c. The repeats could hide an occasional needless 503, which only the test in fake time would show |
| Tests name every silent node to `ForceRecovery`, and pass both removal overrides | As strict: each reaches its former state. New tests expect the refusals |
| The expected failure of L22 became a test of the refusal | **Narrower**: nothing demands that later voters stop once the operator has named them. Justified below |
| One test on sockets replaces two of a put beside DeleteBucket | As strict. It has both cases, and compares the keys |
| `ResolveVersions` left the calls that a token with a prefix cannot make | A changed rule. A new test confines it to the prefix |
| Backup summaries and a repaired manifest are compared without their time | As strict for all earlier fields |
| The test of the alert rules omits the backup's group | As strict for the nodes. No test compares that group with the backup's metrics |
| More files may use the wall clock | They report or parse times. The scan does not follow integer commit times, so it says nothing about retention |
| Expected terms of invalid UTF-8, of a number format and of a slide master; the rights after `--allow`; a file with two cluster keys | They follow intended changes, and stay exact |

### The cases that stay open

| Argument | Verdict |
|---|---|
| [L22](bugs/bug-L22-recovery-beside-later-voters.md): no rule prevents a second history after the operator's override | Holds. Its claim that no node deletes a commit that it has seen was **false**: a leader that was killed right after its reply had the commit only in its log. The same cause lost a token revocation. 5bdb202d fixed both |
| [L24](bugs/bug-L24-image-from-before-growth.md): only a message can expose the image | Holds, and a request with the newer lineage got 503. The claim that a node with commits stops was **false** for the same cause, and its preserved directory could not be read. Since 4fa7463f it stops |
| [L28](bugs/bug-L28-late-write-of-the-go-client.md): a blind write in `Transact` stays unguarded | A trade-off within the fault model, not an impossibility. On real processes the late write won, and lost with `WithKeyDependency`. No promise breaks, since an unknown outcome may commit later, within the conflict window. No single write undid a newer one in 320 cases |
| [R2](lost-voters.md): three nodes need an operator | Holds only for a fault beyond f, a lost disk beside an old one. The wait thus buys safety outside the fault model. A cluster of four nodes needed the step too. A second outage before the voter's replacement needs it again. After a false statement, `cluster resume` lost a commit, and it leaves no version gap |

### Two promises of 0.4.0

| Change | Verdict |
|---|---|
| f21f1c8a: a majority with a dormant voter elects no leader | Safe, but **weaker** than the fault model's "commits continuing", so it belongs among the known issues. On three processes, `cluster resume` ended that outage with every commit and no gap |
| 72b53977: limits follow the smallest node's memory | Acceptable: both effects are refusals. 19,586 folder transactions took 10.2 MB of conflict history. Extrapolated, 10 s at 25,000 a second take 130 MB, a tenth of the budget of a voter with 8 GiB. That rate was not run |

## The changes after 1606490e

"Mutant" means that the reviewer removed the named check in a copy, and ran the test. The other verdicts come from reading.

| Change | Verdict |
|---|---|
| `TestRepeatedInitCompletesAnInterruptedOne` replaces the test of the error's advice | Stricter: it demands a working cluster, for three sets of empty nodes. The advice remains for `CountFromOne`, and no test checks it |
| It also replaces the expected failure of an interrupted initialization | **Narrower**: that demanded a commit without a second `cluster init`. [Justified](bugs/bug-shards-1-interrupted-init.md), since two lost disks look the same |
| `TestRepeatedInitDiscardsNoClusterThatHadALeader` is new | **Too weak** at a83a76a1. A mutant without the leader check of `listUnstartedMembers` passed, because the surviving node received the command and refused earlier. 6a948516 added a case whose first endpoint is empty, and the mutant now fails. Real processes refused in both orders |
| Five cases of `TestLateWriteUndoesNoWriteOfAnotherClient` replace the expected failure of a late transaction | Stricter: the same delay, timeout and assertions, with a second timeout. All five fail on a mutant that sends no guard version |
| Unit tests of eviction, page truncation and the wait for the heap replace `TestKnownIssueReplacedKeysExceedHalfOfTheMemory` | **Not as strict**. Each mechanism has a test, and a mutant that never waits fails one. But the bound of half the memory became one on the measured heap, and none of them bounds the total. That rests on [single measurements](index-memory-pressure.md) |
| The expected failures of a lost shard, a split with a backlog, a full voter, two crashes in zones, a fast clock, skipped versions and a burst of S3 copies became tests | As strict: the bodies are unchanged, or assert more |
| The test of contended commits on slow links first sends 12 commits | Slightly narrower: the leader's handover no longer falls within the load |
| `TestMoveCommitsBehindManyLeaseHolders` runs once, not five times | Slightly weaker: the former code passed about one run in eight |
| Tests of prefix locks and barriers left with that code | **Three assertions have no successor that the review found**: the memory limits of all locks and of one principal's, the limit of 16 attempts of a queued move, and the error of a function that outlasts its lock |
| `TestTenantSpreadsBySize` and the stripe tests replace two tests of splits by load | A changed rule: nothing spreads a small tenant with a high load. The new test also checks the keys and the journal, but not that the tenant reaches every node, as its comment says |
| An emptied cluster may have 48 shards and 96 stripes, instead of exactly 16 shards | Looser, as the design requires. It still demands merges |
| `TestShardsSplitAndMoveWhileLeadersDie` counts stripes, and has a partition limit of 800, not 2,000 | As strict: the tenant still splits at 200 objects |
| A writer follows a turn instead of waiting for it; the model's write quorum has a required member; other split points of indexes | They follow intended changes, and stay exact |

### What was restored

| Assertion | Test | Result |
|---|---|---|
| Total index memory | `TestCurrentAndReplacedPagesTakeAtMostHalfOfAFullHeap` | Held |
| Memory of all leases, and of one principal's | `leasememory_test.go` | A repeated request added up to 512 KB of writes without a charge. The largest request is now charged |
| 16 attempts of a queued move | `TestQueuedAttemptsOfAMoveAreBounded` | Waits for leases never counted toward the timeout, so the attempts had no bound. They count again from the 16th |
| The error of a function that outlasts its lease | `TestErrorOfTransactionAboveTheLongestLeaseNamesTheCause` | The explanation had left with the locks, and is back |
| An oversized cached read | `TestOversizedResultIsNotCachedAndEvictsNothing` | It evicted the other results, and then itself. It is now skipped |
| Moves to one node, which had risen from 4 shards to 128 stripes | `checkIncomingBytes`, in every step of the model | With shards of 1 MiB a node copied 16 MiB at once. The bound is again the bytes of two shards |
| The token limit; the key of an old token | `tokenregistry/service_test.go` | Held. They call the service over the peer RPC, with a prefilled table instead of 200,000 commits |
| Gaps of the feed's stream | `recordFilter` | The model had accepted any gap that a cursor claimed. It now computes their bound, and has the smallest windows again. Held |
| Crash cases of the log | Each mode runs in full | Held |
| A slow commit on a new connection | Both kinds of connection run | With the former timing it failed 5 of 20 runs: the delay included the dial, so the delete came within the stall threshold, where either order is allowed. It now counts from the request |
| Five files that could use the wall clock | `TestNoDecisionUsesTheWallClock` | Only named declarations may, which report stored times or choose a phase |

## The changes through 548194d9

This review is model-made, by a model that wrote none of the changes. It read every change to an existing test or checker from 8e74929c through 548194d9, except those of voter recovery,
and five earlier changes that had no verdict. The changes that are not listed add cases, follow an API, move code, or turn a known issue into a test with the same assertions.
"Mutant" means that the test ran on a copy of the product with the named defect. Nobody else has checked the restored forms.

| Change | Verdict |
|---|---|
| The TypeScript driver split an upload before its last byte, not after byte 1,000 | **Weaker**, and restored: a mutant that overfills a part passed, and now fails. Only an upload with a pause splits at the end |
| `TestLaterPageOutlivesItsGeneration` lost the case of an ended lease, since a lease now lasts for the read window | **Weaker**, and restored with a window of 11 minutes, except with `-short`. A mutant that restores no generation passed the replacement, and fails this case |
| `TestDamageToTheLastSyncedRecordIsReported` first reopened the log without `DeferHeaders` | **Narrower**, and restored: both orders run |
| The test of search failover returned from three nodes to six with separate roles | The same limits, but the builder was no longer a voter. Both layouts now run |
| `TestBackupOfAClusterWithoutOutcomeExportChangesNoFile` accepted any `unavailable` | **Weaker**, and now checks the message. That comes from the client, so the test no longer reaches the backup's own refusal of release 0.2.0 |
| The checker accepts `outcome_expired` for the lookup of an id whose snapshot is in a version gap | **Weaker**, and [justified](#a-lookup-in-a-version-gap). It also excused a chosen id such as `v7.a`. It now demands the generated form |
| Tests of lease widening allow 17 and 31 attempts, not 3 and 6 | **Weaker**; the former limits fail. They follow a deliberate change, since early widening starved other transactions |
| The test of an S3 write that is delayed as a whole became a known issue | **Weaker**, since its fix was undone. The README lists the bug |
| `requireNativeKeys` ignores audit records | **Narrower**; the former check fails in two tests, because the gateway now writes such records |
| Two tests replace the known issue of a backup's late DELETE | As strict for each layer: the storage reports the pending removal, and the backup survives it. No test has both layers |
| `TestCollectionWithOneWrongReplica` waits for the leases before the restart | Stricter. A mutant that uses only the wrong replica's marks fails both cases, and failed one of the former two |
| Writers beyond the leader's memory are refused, and do not pass a turn; a fence of all keys refuses a quota | Justified: the former tests demanded bugs. The first also demands that all 1,500 writers commit |
| Two tests get their conflict from an overlapping prefix | As strict. The conflict with an unrelated prefix was a bug, and a new test has both kinds |
| Search models and totals let a negation match objects without text; a 33rd suspension of versioning is refused | They follow intended changes, and stay exact |
| `TestSearchCommands` has another escape sequence | As strict: a mutant that prints control characters fails |
| The test of ignored fields, the browser upload, the console's token test, the replay beside a second shard, and interim responses | As strict or stricter. The first now has a mock of release 0.5.0, and three fields |
| `.ci/run` checks the data of every release; the cost test bounds `feed.Fetch`; the simulated disk lost its atomic truncation | Stricter |
| `TestRecoveryPaths` also deletes files before the kill | Stricter: its three cases keep their assertions, and three more have the default planner |

### A lookup in a version gap

The load subtracts up to 7 from the newest version, so a snapshot can fall into a gap. The manual of 0.5.0 already gives `outcome_expired` for a generated id of another history.
The reply is still a violation outside a gap, or after a reported decision. A mutant of the checker without the condition of the gap fails its tests. The review did not have the history of the failed run.

## The last changes before 43b9bdf4

A model that wrote none of them judged two more changes weaker. Both are restored, and so is one of the table above.

| Change | Restored form |
|---|---|
| The planted defect `acknowledge_before_bundle_sync` omitted the sync, where it had delayed it | [Both defects are planted](bugs/bug-CI12-planted-defect-races-the-power-cut.md) |
| `TestRewoundNodesKeepTheDroppedHistoryRunnable` ignored notices of `-uncommitted` copies after the deletion | It demands that neither kind remains |
| `requireNativeKeys` ignored audit records in every test | Only the two tests that erase versions allow them |

## The changes after 43b9bdf4

Each verdict is by a model that did not write the change.

| Change | Verdict |
|---|---|
| The three restored forms above | As strict as claimed. The late sync was caught in 20 of 20 further runs |
| Extraction tests state each phrase break; three known issues became ordinary tests | As strict or stricter |
| A token is suspended after a return to the old key, in two tests; an upload gets `upload_expired` after a recovery | Justified: they follow intended changes. The order of a key file alone must still suspend nothing |
| The voter model let a leader replicate to a dormant voter only with a committed log | **Weaker**: 205,111 states instead of 259,566, since heartbeats and snapshots do reach that voter. Restored, with the same verdicts |
| Helpers and argument types in the tests of retentions, fences and token memory | As strict |
| `TestResentBatchOfARevertSkipsNoKey`, unedited, resent an empty pass after the revert got its passes | **Weaker**: it missed W28. It now resends a partial batch of each pass, and fails with four mutants |
| The tests of stopped reverts allow duplicates between batches, and one revert takes five commits instead of three | As strict: each batch must still leave a complete copy |

## The changes after 5cc062e8

Each verdict is by a model that did not write the change.

| Change | Verdict |
|---|---|
| `TestLastCompleteReplicaHoldsTheFeedFloor` had a case that demanded L132 | Stricter on safety. Three cases now expect the floor to hold, which is that fix's cost |
| `TestNewReplicaCopiesTheHorizonsOfManyRulesInSeveralResponses` passed without H96's fix, and now measures each response | Stricter |
| The voter model has L117's rule, and three more cases | As strict: the 26 earlier default cases have the same numbers of states |
| Helpers in the tests of backups and recipes; an empty state must give `ErrNoObjects` | As strict |
| `TestSpacedCodesAndColumnsKeepTheirWords` no longer demands a spaced number | **Weaker** than the form that W175's third commit added. That form joined the digits of tables, and the missed number is a known issue |
| The exemption of a version gap in `history/versiongap.go` (0222a44e) | Stricter. It still lets a chosen id with a foreign snapshot expire after any gap, where the product does so only after an init or a restore |

The tests of W95 and of searches in W127 also passed without their fixes, and have been joined by tests that fail. Those of L94 and C24 fail without each part of their fixes.

## Two changes for L33 (56be1e71)

A model that wrote neither change reviewed them.

| Change | Verdict |
|---|---|
| `TestForcedRecoveryFencesSilentNodes` empties two disks one after the other, not at once | **Narrower**, and justified. The cluster has f = 1, so the former step exceeded the fault model, and demanded the retirement that L33 forbids. Run again, it failed 20 of 20 cases. The statuses that were read named a blob group without a running copy, and the step to take. The assertions on fencing precede this step and are unchanged, and the cluster must now become healthy after each disk |
| `TestNodeMajorityRule` removes the destroyed node with `AcceptDataLoss` | As strict on the rule: the removal and the join still need only the voters. It also demands the refusal, and fails 3 of 3 runs on a mutant without it. The option is needed: without it the removal is refused in 3 of 3 runs. It excuses no loss, since the history checker still runs after the partition has healed. **Narrower** in one respect: it no longer has an automatic replacement without a majority of the nodes |

## Reverts, restores, purges and old releases in 0.7.0 (a230f4fd to 6e64dd30)

A model that wrote none of these changes reviewed them by reading. Nobody else has checked its own changes: the restored test, and two more cases and another destination in `TestBatchedRevertThatCanReplaceAnObjectIsRefused`.

| Change | Verdict |
|---|---|
| The tests of batched reverts in place are deleted with that feature | Justified. The resent batch and the purge on other nodes keep their tests, for a copy. The expected failure at an erased object now demands an unchanged source, and accepts a partial copy. That at an expired write has no successor |
| `TestRevertIntoAndInBatches` runs the three steps | As strict: exact counts, and the same final comparison |
| One test of tickets replaces two of raw reads, and `TestTransactionAtARecentSnapshotOutlastsAPurge` is deleted | Stricter on leaks. The old tests demanded W27's reads, and `TestOpenTransactionOutlastsAPurgeAndReadsWithoutALeader` keeps what is still promised |
| `TestScanBeforeAPurgeOmitsNoKeyThatAlwaysExisted` expects a refusal for `b/kept/` | Stricter: the former result omitted a key (W163) |
| The conformance tests wait for the read floor with a hidden key, and their old node presents a ticket; `requireValuesOrRefusal` signs one | As strict. Unchanged, the first would not wait, and the others would only see refusals |
| `TestOverlappingPrefixRunUndoesNoLaterWrite` expects success in all four cases | As strict on the later write. **Narrower**: no run is overtaken between its first check and its fence any more, since no body is read there |
| The expected failures of R108, SEC26, W187, W163 and the erased object became ordinary tests | Stricter, with more cases. R108's has descriptions of 1 or 500 bytes, and retries its setup |
| `TestReadBesideTheDeletionOfAMarkerIsRepeated` expects 503; the lost file of outcomes; the parser's `allow_whole_store` | As strict or stricter |
| The release test's search omits the recorders' keys | As strict for the keys that it wrote |
| The tests of voters of 0.5.0 and of a restore into 0.3.0 are deleted with their code | Justified, except for `TestLegacyGapOfAResumptionIsCorrected`: **weaker**. It was the only direct test of `isResumedVersion`, which remains for stored gaps. **Restored** as `TestAliasesOutlastTheCorrectionOfAResumptionGap` |

## Storage, throttle and text search tests after a230f4fd

A model that wrote none of these changes reviewed them, by reading unless a run is named.

| Change | Verdict |
|---|---|
| `throttle_test.go` became `budget_test.go` | As strict: both tests keep their cases and bounds, for the maintenance share |
| `TestHistoryReadsArePacedOnlyWhileCommitsArrive` was deleted with its pacer | **Weaker**: both tests of the new pacing pass on a mutant that never charges a read. `TestReadsOfOldChangesUseTheirShareOfTheProcessors` fails on it, with the former tolerance |
| `TestResumedReaderWaitsForThePacerOncePerReadAhead`, `TestServedReadsLowerTheBackgroundRate` and the literal 60 ms in `TestReadsFailOverFromAPartitionedReplica` | As strict: the bounds are the same |
| `TestLastCompleteReplicaHoldsTheFeedFloor`: a silent replica that was last seen as lacking now holds the floor | Stricter on safety. The former case remains, with a replica that is up |
| The known issue of a purge on exhausted disks became a test with three variants | Stricter: it also demands a later put |
| The shard tests' default cluster version, unedited, has neither stages nor a replay | **Narrower** than it was, since new clusters take other paths. Run once at the latest version, three failed. Two wait for a partly held range, which the stages do not produce. The repair under writes failed only with pages of 64 bytes, and now has a case with stages |
| Helpers and argument types in the tests of blobs, the ballast and the index builder | As strict |
| Extraction tests match phrases over joined terms; two known issues became tests; five boundaries instead of three | Stricter. The phrase "last second m3" is no longer forbidden, and rightly, since the text shows it. Four other phrases now are |
| `FuzzTokenize` skips its reference for a text with a boundary character | **Narrower**, and justified: those characters now have a meaning, which `analysis/boundary_test.go` and `joinedphrase_test.go` check |
| `TestPhraseBreaksOfReadingsHaveTheirOwnBudget` calls the writer directly, and the test of large readings uses asides | **Narrower**, with the same bounds. Their former HTML produces no separate readings any more |
| The scores' oracle calls `countOccurrences` instead of `isAtStart` | As strict: both are product code that is apart from the evaluator |

## Commit path, transport, consensus, failover and placement in 0.7.0 (a230f4fd to 80ec64e6)

A model that wrote none of these changes read their diffs. It ran no mutants.

| Change | Verdict |
|---|---|
| `TestHedge` and the test of `Latency` moved to package `hedge`; `TestReadsFailOverFromAPartitionedReplica` has 60 ms for three delays of 20; the rate tests of `throttle` moved | As strict: the same cases and bounds. `BenchmarkHedge` has no successor |
| The tests of range leases admit records through a gate; those of blob groups and read owners use new helpers | As strict |
| `TestRaftLibraryWarningsAreLogged` steps the quorum check instead of ticking, and reads the held records | **Narrower**: it ends before the logger. Justified, since the node now times that check |
| `TestLastCompleteReplicaHoldsTheFeedFloor` holds the floor for an absent replica that was last seen as lacking | Stricter on safety. The case without a complete replica remains, with a running node |
| `TestHistoryReadsArePacedOnlyWhileCommitsArrive` went with its pacer | Replaced by `TestOnlyReadersOfOldChangesWaitForTheBudget`, and by the budget's idle case |
| The known issues of the full voter and of a purge on full disks became ordinary tests | Stricter |
| The controller's test of latency without load checks every second, and has two more cases | Stricter |
| An open snapshot in `healtest` carries a signed read ticket | As strict: without it the leader's absence would refuse the read before the node's own checks |
| The wall clock's list has files for date records | Justified by their stated uses |
| Tests of voters, gaps, restores and request fields of 0.5.0 and earlier were deleted | Justified: their code is gone. `TestEveryNewRequestFieldHasACompatibilityDecision` also forced a decision for each new request field, and has no successor for 0.6.0 |

## Second review of the changes from a230f4fd to 297c1333

A model that wrote none of these changes read the modified tests of `internal/testing` and the tests below, and ran the named mutants. Nobody else has checked its own additions.

| Change | Verdict |
|---|---|
| `TestEveryNewRequestFieldHasACompatibilityDecision` went with `basefields_test.go` | **Weaker**: nothing noticed a field that 0.6.0 refuses. **Restored** in `internal/rpc/api`, with the fields of 0.6.0. `TestFindIgnoredFieldSearchesEveryDepth` rightly went with its code |
| `previousrelease_test.go` was deleted | **Weaker**: no test ran the current `quire backup` against the previous release, whose simulated nodes know all fields. **Restored** with real nodes: `checkCurrentCommands` in the rolling upgrade also restores, watches, reverts and purges |
| `ignoredfield_test.go` expects the refusal of every request to 0.5.0 | Stricter: it also counts no sent commit. The two cases that succeeded there are no longer promised |
| `OverloadedGateways` allowed as many commits at storage nodes as at the gateways, under `unavailable` | **Too weak** for Python and TypeScript: they sent 2 in every run, and the bound was about 260. It is **now 4**. Go sent 53 to 64 in six runs and keeps the bound, which still refuses an even spread over the 22 nodes |
| `TestBatchedRevertThatCanReplaceAnObjectIsRefused` has another destination for `overwrite` | Stricter, since the former one was refused for two reasons. A mutant without the check of `overwrite` fails it, and so does one that refuses only the source itself |
| `TestRepairUnderWrites...` has a second case, with default pages | As strict: the first case is unchanged, and both fail without the repair credit |
| `requireValuesOrRefusal` signs a ticket | As strict. With a wrong signature `TestSuspendEndsTheConfirmationOfVersions` fails, so the tests cannot silently see only refusals |
| The fixtures of retentions and key suspension set `InitialClusterVersion` instead of reporting 0.5.0 | As strict: both ran the current code at that cluster version |
| The known issues of the full voter, the purge on full disks, the erased object, the scan and the empty purge became ordinary tests | As strict or stricter. The purge's test retries only its setup and the later put; the purge gets one attempt |
| `TestTransactionAtARecentSnapshotOutlastsAPurge` was deleted; `TestScanBeforeAPurge...` expects refusals; `TestRevertIntoAndInBatches` runs three steps | Justified: the former results were W27, W163 and L97 |
| Three tests of voters of 0.5.0 were deleted | Justified: `TestNodeServesOnlyWithAnAdjacentRelease` shows that no such cluster serves |
| The release test filters the recorders' keys from its hits, has 15 ports, and checks the logs of both releases | As strict or stricter: a hit that the recorders crowd out fails it |
| The wall clock's list has four more entries; a usage case, a helper of the failover tests and 34 planted defects were added | As strict. The two entries of the tracing are limited to one function each |

## Folder leases and absence checks in 0.7.0 (e3e707ca to 49900a84)

A model that wrote none of these changes read their diffs, and ran six mutants against the related tests of each package. [The check](folder-lease-check.md) has its other runs.

| Change | Verdict |
|---|---|
| The tests of `data/turn` became transcripts and a property of `lease.Folders` | As strict for order, copies, expiry and leaks. **Weaker** for five promises: the serial rate of an overloaded folder, the two bounds of the predicted wait, the full queue, and that only readers make a folder shared. `folderlimits_test.go` restores them with the former numbers, and adds the limits of leases and held bytes |
| The new tests of absence checks and held records | **Too weak**: each has one destination, one shard and no chain. All six mutants passed: a mask with only the last key, a key beyond the mask, the applied version of one shard, a record index that ignores chains, a refusal beside a held record, and a held record that passes a range lease. Each now has a test and is a planted defect |
| `TestBurstAtOneShardDelaysOnlyItsTenant` was deleted | **Weaker**: the other tenant's bound had no successor. `TestBurstAtOneShardDelaysNoOtherTenant` has it. That the burst itself waits for slots was the mechanism, and is gone |
| `TestIdleHomeDelaysNoSlowTransaction` was renamed | As strict |
| `backlog_test.go` and `TestForwardedReadsOfOnePrincipalLeaveTurnSlotsForAnother` were deleted | Justified: their only bottleneck was the turn slots, so they would pass without asserting anything. **No test bounds the first reads of an overload**, and nothing in a gateway does |
| `homebalance_test.go`, the tests of its policy, and the test of a busy run queue were deleted | Justified: there are no homes. No test shows that first reads leave a slow replica. In a simulation they left a silent one within 0.2 s |
| `TestForwardedTurnWaitersFitTheMemoryOfTheHome` was renamed | Unchanged, but it names a key, so it bounds only range leases. `TestLeasesOfAllOwnersFitTheCapacity` covers folders |
| `TestProposalFollowsItsPredecessors` became the transcripts of chains and cycles, and `TestHeldRecordFollowsTheHolderAndDelaysNoOther` | As strict: an absent predecessor is the stalled holder |
| The tests of merged and filtered bodies became those of `SplitChains` | Stricter: chains are random, and two more malformed bodies are refused |
| `failover_test.go` sleeps for 1 ms between transactions | **Narrower**: transactions that begin at one instant need no longer use all gateways. Justified by the rotation with time |
| The freshness tests read through gateways; the model compares versions itself | As strict, except that the model no longer runs the product's comparison. `keep_stale_answer_of_replica` covers that |
| `TestLateRecordsShareLogEntries` moves instead of putting | As strict: a put is never late now |
| `costtest` with separate roles allows 32,000 bytes for 27,000, 1.4 `ReadPosition` for 1.1 and 1,120 allocations for 1,050 | **Weaker**, and a real cost: 30,467, 1.28 and 1,078 were measured. Listings now pass a gateway. The margins are 4 to 9% |
| Four planted defects follow their code, and nine are new | As strict |

## Holds, restores, the feed and the second record checker in 0.7.0 (297c1333 to dc911ecc)

A model that wrote none of these changes read their diffs. It ran no mutants, and nobody else has checked its own additions. [The check](session-and-hold-check.md) has its other runs.

| Change | Verdict |
|---|---|
| `TestBackupIgnoresTheErasuresAfterItsSnapshot` erases at the checkpoint instead of the first pack | **Narrower**: the erasure still precedes the export, but none fell between the export and the reads of its bodies, the interval that the new order created. The former trigger passes, so **both now run** |
| `TestSnapshotWithinAnEndedRestoreReadsNoPartOfIt` runs at two cluster versions | Stricter: version 6 has the former assertions, and version 7 refuses one more get |
| `TestSingleGetWithinAnEndedRestoreFindsOnlyAListedVersion` has three cases, a retention and a delay | Stricter: the former results remain in two cases, and each listed version must give its body. **Narrower** in that no case reads within the read window, or without a retention |
| `TestObjectThatARestoreReplacedOutlastsTheErasureOfItsSuccessor` reads the listed version instead of the one before the restored write | Stricter: it compares the body, at both cluster versions |
| The tests of `slicerelay`, of recipients and of widened pushes were deleted | Justified: their code is gone. `TestPushTargetsAndLateHoldersFetchNothing` still requires no fetch, now for whole batches |
| `TestEachReaderReceivesOnlyItsSlices` restricts the bundle itself | As strict for what remains: no push selects slices |
| `TestSilentRelayIsReplaced` lost its two waiting readers; the test of new prompts was deleted | Stricter: `TestStalledRelayDelaysAWaitingReaderByOneHedge` allows 4 ms instead of 100, and a lagging relay's frames cannot postpone that. The idle reader has 50 ms less |
| `TestNodeReturnsEarlyToARelayThatFailedOnce` was deleted | **Weaker**, with its mechanism: the return may take 6 s. A stall of under 50 ms must now keep the relay |
| The stream's model draws future versions instead of prompts | As strict |
| `costtest` allows 4,600 bytes of `blob.Push` instead of 3,600 | **Weaker**, and a real cost of whole pushes. It changed one commit after them |
| The checker counts evaluations, fails without version gaps, and excuses no `cluster resume` after a restart beside a dead voter | Stricter |
| It retries the listing of the admin log | Stricter: a failure used to skip the rule |
| Its batched revert copies into a new directory, and then deletes the moved one | As strict: the former call is refused now, and the census is the same |
| A new watch must have no purged write, and may be refused for one | As strict: an open watch is still held to the read window |
| It accepts `snapshot_too_old` that names a later purge | **Too weak**: only pinned reads were excepted, although every reader that took its own snapshot is exempt. **Now** fresh reads, fresh transactions and reads outside a pin are held to the read window. The attempts of `Transact` are still excused |
| Its second client has no `DirectReads` | As strict: the option has no effect |
| `-backup` with `-follow` | Both start a node on one port, which ended two runs with a false `process_exit`. The pair is **now refused** |

## Paged indexes, listing witnesses and voter sessions (d498c02c to eed48287, eaf8ee85, 1d98054f, b2805b52, 5766bd77)

A model that wrote none of these changes read their diffs, and ran two mutants. [The check](coding-and-paging-check.md) has its other runs.

| Change | Verdict |
|---|---|
| `heappressure_test.go`, and the tests of compaction, of the eviction of generations and of dropped tables were deleted | Justified: they tested the deleted mechanisms |
| The tests of `out_of_memory` and `waiting_for_memory` became tests of exact answers from pages | Stricter for answers, and **weaker** for the two states, which still exist: no test named either. `TestOverheadOfTooManyPagesStopsARebuildFirst` now requires both and their obstacles, and fails without the timer |
| `TestTenantThatFitsNowhereStopsOnlyItsOwnSearches` was deleted | **A weaker promise**, which the docs state: above the limit on pages, all partitions of the node stop advancing. That limit is many times higher |
| `TestEvictedPartitionSplitsOverOtherNodes` was deleted | **Narrower**: only the planner's tests move a partition for its memory |
| `TestCurrentAndReplacedPagesTakeAtMostHalfOfAFullHeap` was deleted | **Weaker**: its successors bound what a partition reports, and not the allocated pages |
| The models of bindings, content tables and queries use a small cache; fixtures have other sizes | As strict or stricter: the assertions are unchanged |
| `TestListingDependencyIgnoresExistingSubtreesOnly` expects no conflict for an overwritten witness | Justified: that is the change. `witnesses_test.go` has the deletions |
| The history checker requires an abort only if the witness is absent before the commit | As strict as serializability needs, and stricter for false aborts. A mutant that requires none fails `TestDoctoredHistoryFails` |
| The lag fault of `indextest` also delays the accepted connections of the bundle lane | Stricter: no assertion changed. It finds the lane by its header, and the precondition of `TestMoveAcrossDelayedSourceOrPartition` fails if that stops working |
| `TestInterruptedRecoveryStopsNoNode` cuts a voter's power instead of killing it | As strict: it needs a cluster without a leader, which a kill no longer gives. The assertions are unchanged, and it still requires that the recovery fails |
| `checkElectionCommand` also restarts the third voter | As strict: it still requires the status without a leader, the refusals and the election. The former sequence is `TestVoterRestartsOnItsHostSoonAfterTheDeathOfAnother` |
| `TestForcedRemovalGivesUpOnlyBodiesWithFiveFragments` chooses holders whose loss leaves a replica of every shard (b7f74a25) | As strict: the former failure, which this review also met, was a lost shard. The assertions are unchanged |

## Checkers and two unreliable tests in 0.7.0

A model-made tester that wrote none of these changes read their diffs, and ran no mutants. [Its check](commit-path-check.md) has three changes of its own, which nobody has reviewed.

| Change | Verdict |
|---|---|
| 0eb20d04: the disk checker finds a fragment anywhere in the packs | As strict: a copy still counts only with all its bytes. Stricter where none may remain, since a torn copy no longer hides an intact one |
| 4362fecc: a purge excuses no refusal of an open reader; erasures at two points of a backup | Stricter: it removes an excuse and adds a case. The attempts of `Transact` are still excused |
| eaf8ee85: a commit must abort only if the first key of a listed child prefix is absent just before it | **Sufficient for serializability, and not exact.** A present key proves the prefix, a listing returns nothing else about it, and other names are checked as before. The rule also demands an abort if that key is deleted while others remain, and permits one after a deletion and a re-creation. The product aborts there too |
| The same, for other histories | **Weaker** at cluster version 6, which has no header flag and gets the new rule, but no wrong result passes. With the flag, an abort for an overwrite is a violation |
| 79b74ff0: the current checker judges the histories of 0.6.0's recorder | Justified: the checkers differ only in that rule. **Too weak** in one case: beside a violation of the old rule, the recorder's other errors were dropped, such as a failed final search. They **now** fail the test |

## The changes of the commit path's tester

Read by a model that wrote none of them. No mutants were run.

- **518e0f79** permits one more page only beside a checkpoint, and then requires the former limit after a prune. It is as strict.
- **b7f74a25** keeps its assertions. It no longer destroys all replicas of a shard, which exceeds the fault model and was not its subject.
- **2c4cf6fe** accepts more histories: a put without a response may precede puts that were acknowledged after its start. Those are linearizable, and six of its nine cases still require a violation.
- **7b08fd3b** is stricter.
- **21abf0b1** only requests a collection, which decides by its marks as before, so an absent chunk deletes nothing. A stub that is still referenced and has no source can repeat that request.
