# Which test confirms which promise

This maps the [promises](../docs/guarantees.md#promises) to their tests, and the fault tests to their requirements, as of release 0.5.0.
A name in `snake_case` is a rule of the history checker. Run one test with `go test ./... -run NAME`.

## Promises

### Commits

| Promise | Confirmed by |
|---|---|
| An acknowledged commit, with its version and bytes, survives any minority of nodes crashing | `final_state`, `TestPowerLossAtAcknowledgement`, `TestCommitsResumeWithMinorityKilled`, `TestLargeMinorityCrashesAndReturns` |
| Nothing is acknowledged before f+1 copies are synced, also while a member defers its syncs | `TestDeferredSyncsAcknowledgeNothingEarly` |
| An acknowledged commit also survives the destruction of f nodes, and redundancy returns by itself if there are nodes to copy to | `TestGatewayAndHoldersDestroyedAtAcknowledgement`, `TestLargeBodySurvivesDestroyedHolders`, `TestMinorityDestroyed`, `TestZoneDestroyed`, `TestEveryOriginalNodeDestroyedInTurn` |
| A resend with the same transaction id returns the same outcome, and has no second effect | `one_outcome`, `id_reuse`, `TestResendAfterLostReply`, `TestCallerIDHasOneOutcome` |
| At most one transaction commits under an idempotency key | `idempotency`, `TestIdempotencyKeyCommitsOnce`, `TestCallerIDsOutliveTheOutcomeRetention`, `TestIdempotencyKeyCommitsOnceAcrossARestore`, `TestResendUnderAReplacementTokenCommitsOnce` |
| A transaction with writes aborts if anything that it read, including absent keys and ranges, was written after its snapshot | `read_set`, `precondition`, `TestRandomFaults`, `TestOverlayAndReadSetMatchModel` |
| A move or copy commits only if its source exists, and its destination is absent unless it overwrites | `precondition`, `TestMovesAreResolvedFromTheListing`, `TestUncheckedDestinationHoldsBackOnlyItsOwnRecord` |
| Committed history is serializable in version order, and that order agrees with real time | `unique_version`, `dense_versions`, `read_set`, `real_time` |
| An aborted or refused transaction has no effect | `no_effect`, `true_refusal`, `TestBadCommitIsRefusedAndChangesNothing` |
| A side cut off from the majority refuses commits; with a quorum of the voters, after at most 2 s | `TestPartition`, `TestMinorityWithAllVotersRefuses`, `TestNodeMajorityRule` |
| No body or bundle byte enters the Raft log. Keys do | `TestBodiesStayOutOfConsensus` |

### Reads

| Promise | Confirmed by |
|---|---|
| A read at version V shows every transaction committed at or below V in full, and nothing later | `snapshot_read`, `TestRandomFaults`, `TestNoWriteLiesBetweenTheEquivalentVersionAndTheSnapshot`, `TestMatchesPebbleStoreThroughPowerLosses` |
| A default snapshot includes every commit acknowledged before the read began, through any node | `fresh_snapshot`, `TestPausedLeaderProcess`, `TestReadWaitsForLaggingReplica`, `TestOnlyAMajorityInTheLeadersTermConfirms` |
| Both also hold for a gateway's cache | `TestReadCacheReturnsOnlyTheResultAtTheSnapshot`, `TestCachedReadsIncludeEveryAcknowledgedCommit` |
| Every attempt of `Transact` reads a snapshot that includes every commit acknowledged before the call | `current_reads`, `fresh_snapshot`, `TestNoAttemptOfTransactReadsAStaleSnapshot` |
| A token reads and writes nothing outside its prefix | `TestPrefixConfinesEveryOperand`, `TestSearchIsNarrowedToThePrefix`, `TestPrefixConfinesHiddenKeys`, `TestClusterWideObjectCallsNeedATokenWithoutAPrefix` |
| A pinned snapshot stays readable with its bodies, and collection deletes no readable byte | `TestOpenSnapshotOutlivesTheReadWindow`, `TestCollectionKeepsPinnedChunks`, `TestCollectionDuringUpload`, `TestCollectionDuringMoves`, `TestCollectionWithShardUnreachable` |
| No snapshot, outcome or journal entry expires before its limit, also if a wall clock steps or a shard moves | `expiry`, `TestFloorsFollowTheirWindows`, `TestLogTimeIncrementIsCapped`, `TestNoDecisionUsesTheWallClock`, `TestJournalMovesWithItsRanges` |

### Indexes and watch

| Promise | Confirmed by |
|---|---|
| A search answer states its version and equals a scan at that version, with no part of a transaction. It may lag or be refused | `search_answer`, `TestRandomIndexFaults`, `TestMoveAcrossDelayedSourceOrPartition`, `TestJournalTrimmedAroundDelete` |
| All pages of a search have one version, at or above `min_version`, or the search fails | `search_version`, `TestPagedSearchAcrossFault`, `TestLaterPageOutlivesItsGeneration` |
| Indexes can be deleted at any time. They rebuild by themselves while commits continue | `TestRandomIndexFaults`, `TestRecoveryPaths`, `TestOldGenerationAnswersDuringRebuild` |
| An index converges after an outage past the journal retention, also if its recovery is interrupted | `TestFifteenMinuteOutage`, `TestBuilderResumesAroundRetention`, `TestInterruptedRecovery`, `TestLastingJournalGapComparesWithSnapshot` |
| A watch yields each transaction under its prefix once, whole and in version order, or ends with an error | `watch_events`, `TestWatchResumesAcrossFailover`, `TestWatchPastRetentionNamesOldestVersion`, `TestUnreachableFormerHolderTruncatesNothing` |

### Nodes and disks

| Promise | Confirmed by |
|---|---|
| A node on an old or empty disk forms no majority that forgets a commit, and gives no answer from lost data | `TestNoMajorityForgetsACommit`, `TestEmptyDiskAndOldImageElectNoLeader`, `TestOldImagesFormNoMajority`, `TestEmptyDiskNeverAnswersForLostData` |
| A node on an image from before the cluster grew, shrank or replaced its voters elects no second leader, and rejoins by itself | `TestImageFromBeforeGrowthRejoins`, `TestImagesOfAnOldMajorityElectNoLeader`, `TestVoterRejoinsAfterAllPeersWereReplaced`, `TestRandomImagesAcrossMembershipChanges`, `TestRecoveryRuleAcrossMembershipChanges` |
| Old images that could not be detected stop at their first contact with the cluster, and change nothing in it | `TestUndetectedOldImagesStopAtFirstContact` |
| After a suspend of over 5 s a voter recovers as after a restart, and every lease has ended | `TestRevertToMachineSnapshotFormsNoMajority`, `TestSuspendEndsTheConfirmationOfVersions`, `TestWallClockStepsCauseNoError` |
| Joins, drains, shard splits, shard moves and the retirement of blob groups change no answer | `TestGrowthFromOneNode`, `TestDrainAndRemove`, `TestShardsSplitAndMoveWhileLeadersDie`, `TestShrunkClusterRetiresOnlyEmptyBlobGroups` |
| No sequence of joins, drains, cancellations and unforced removals ends the quorum or strands data, no drain or unforced removal lowers f, and a delayed request undoes no later one | `TestRandomCommandsKeepQuorumAndData`, `TestRemovalOfLeaderDuringDrainKeepsQuorum`, `TestJoinAtAddressOfRunningMemberIsRefused`, `TestFaultToleranceFallsOnlyOnRequest`, `TestDelayedCommandHasNoEffect` |
| The cluster survives the destruction of the hosts that its status calls tolerated, also during outages and repairs | `TestRandomLayoutsSurviveWhatTheStatusClaims`, `TestUnsafePlacementRepairsItself`, `TestHostIsDestroyedAfterRepairOfAnother`, `TestNoWriteIsAcknowledgedOnOneHost` |
| A damaged file gives the right bytes or a refusal, and a failed sync is never acknowledged | `TestDamagedFiles`, `TestDamagedMajorityRefuses`, `TestFailedSync` |
| A file whose reads return EIO is repaired like a damaged one | `TestUnreadableFiles`, `TestFilesUnreadableWhileRunning` |
| Read errors that end lose nothing, even on every copy at once | `TestTransientReadErrorsAtStartLoseNothing`, `TestTransientReadErrorOnEveryCopyLosesNothing`, `TestCommitsIntoUnreadablePagesLoseNoKey`, `TestDrainAfterGrowthKeepsUnreadableSoleCopies` |
| A restart after a failed sync, with or without a reboot, loses nothing at a later power loss | `TestFailedSync`, `TestRestartAfterFailedSyncSurvivesPowerLoss` |
| A repair that copies from a node on an old disk loses nothing: no node deletes data that its successors lack, and one that may have the only copy is not removed without `--accept-data-loss` | `TestRepairFromOldImageKeepsTheOnlyCopy`, `TestRepairFromOldImageOnProcesses`, `TestNodeWithTheOnlyCopyIsNotRemoved`, `TestOldImagesLoseNoItem`, `TestFormerHolderBelowTheFeedFloorKeepsItsJournal` |
| One full or stalled disk stops neither reads nor commits, if f is at least 1 | `TestOneDiskFull`, `TestStalledDisk` |
| After a power loss with up to f lost voter disks, the cluster [returns](../docs/operations.md#no-leader) with every commit | `TestReturnFromAPowerLossWithLostVoters`, `TestOutagesWithDiskLoss`, `TestRecoveryRuleIsSafe` |
| `cluster recover` refuses to drop a commit that a reachable node has applied | `TestForcedRecoveryRefusesToDropAppliedCommits` |
| A node that missed that recovery never answers from a dropped commit, and rejoins with the data that was retained. If its own voters may have committed after the recovery, it keeps those commits until the [operator chooses](../docs/operations.md#two-histories-after-a-recovery) | `TestCommitsOfLaterVotersSurviveContactWithARecovery`, `TestRetainedDataOfFencedNodesStaysReadable`, `TestRewindAfterElectionKeepsRetainedCommits`, `TestNodesWithDroppedJoinsReturnWithRetainedData`, `TestVoterWithoutDroppedCommitRejoins`, `TestForcedRecoveryFencesSilentNodes`, `TestForcedRecoveryAfterACrashUnderLoadKeepsEveryNode` |
| After a restore or a forced recovery, a version of the other history is refused | `TestRestoredClusterRefusesVersionsOfItsSource`, `TestForcedRecoveryRefusesReferencesToTheDroppedHistory` |
| An interrupted, concurrent or second recovery keeps those guarantees, and one that never took effect stops no node and drops no commit | `TestReturningVoterRevokesUnfinishedRecovery`, `TestRandomForcedRecoveries`, `TestInterruptedRecoveryStopsNoNode`, `TestSecondRecoveryFromOlderDiskImagesFencesTheFirst`, `TestCutOffVoterDoesNotDecideAForcedRecovery` |

### Search semantics

See [Search](../docs/search.md) and [Text search](../docs/text-search.md).

| Promise | Confirmed by |
|---|---|
| A glob matches the whole key, and a malformed one is refused | `TestMatcherEqualsReference`, `TestInvalidPatterns` |
| Text hits and scores equal a brute-force evaluation, whatever lies outside the scope | `TestEvaluateEqualsBruteForce`, `TestTermsEqualReference`, `TestTermsOutsideTheScopeChangeNoAnswer` |
| The listed formats are indexed by their bytes and type alone | `TestDocumentsAreFoundWhateverTheirDeclaredType`, `TestSelectionDependsOnlyOnBytesAndType`, `TestHitsDoNotDependOnThePreviousContentType` |
| An object whose text is not indexed in full has a reason, is counted, and is found by name | `TestUnindexedObjectsAreReported`, `TestPartialDocumentIsSearchedAndCounted`, `TestTextSearchMatchesFileNames` |
| A query past a limit is refused, and no answer is truncated | `TestParseLimits`, `TestEvaluateRefusesPartialAnswers` |

### Tenants and tokens

See [Admission and memory](../docs/admission.md) and [Security](../docs/security.md).

| Promise | Confirmed by |
|---|---|
| No mix of requests exhausts a node, or excludes another tenant | `TestRandomlyCombinedLoadsEndNoProcess`, `TestOneTokenExhaustsNoProcessAndFailsNoNeighbor`, `TestSharesAreFair`, `TestAnonymousConnectionsExcludeNoClient`, `TestWatchCountIsBoundedByMemory` |
| With a cluster key, every call needs TLS and a credential with its right | `TestClusterKeySecuresClientsAndPeers`, `TestEveryRPCHasAnAuthorizationRule`, `TestEachRightAllowsOnlyItsCalls` |
| Ids and uploads belong to one principal | `TestIDsAndUploadsAreScopedToTheToken` |
| A revocation reaches every node and open connection | `TestTokenTakesAndLosesEffectOnEveryNode`, `TestIsolatedNodeStopsAcceptingTokens`, `TestRevocationClosesFramedConnections` |
| No token secret is stored or logged | `TestTokensOverTLSLeaveNoSecretOnDiskOrInTheLog` |
| Other origins are refused, and a node without a key serves only loopback | `TestRequestsOfOtherOriginsAreRefused`, `TestStartRefusesUnsafeConfigurations` |

### Interfaces

See [Go client](../docs/client.md), [HTTP and gRPC](../docs/http.md), [S3 gateway](../docs/s3.md) and [CLI](../docs/cli.md).

| Promise | Confirmed by |
|---|---|
| After an unknown result, the Go client reports no refusal | `TestUnknownResultIsNeverClearedByARefusal`, `TestCommitStaysUnknownUntilItLearnsADecision` |
| Its calls end at their timeout, and early without a leader | `TestCallEndsAtTimeoutCancellationOrClose`, `TestSideWithoutLeaderRefusesDefinitely` |
| It verifies every body that it reads | `TestBodyReaderVerifiesPiecesAndTheWholeBody` |
| A short or corrupt HTTP or S3 body changes nothing | `TestTruncatedBodyChangesNothing`, `TestDamagedBodiesChangeNothing` |
| Write conditions hold at the commit, and DeleteObjects is one transaction | `TestConditionalPutsLoseNoUpdate`, `TestConditionalWritesLoseNoUpdate`, `TestBatchDeleteIsOneTransaction` |
| A late HTTP, S3 or CLI write undoes no newer one | `TestStalledWriteUndoesNoNewerWrite`, `TestLateWriteUndoesNoNewerWrite`, `TestLateCommitOfAnInterruptedCommandUndoesNoNewerWrite` |
| A header or field takes effect or is refused | `TestIneffectiveHeadersAreRefused`, `TestInputIsHonoredOrRefused`, `TestUnimplementedOperationsChangeNothing`, `TestParseErrorsNameTheFieldAndPosition`, `TestJSONOverHTTP` |
| An HTTP `ETag` or an S3 date matches no other content | `TestETagChangesWithTheAttributes`, `TestConditionalPutsLoseNoUpdate`, `TestDateConditionsDetectTwoChangesInOneSecond` |
| S3 serves only signed requests, within their token | `TestWrongAndRevokedCredentialsAreRefused`, `TestPrefixTokenStaysInsideItsPrefix`, `TestPresignedURLs` |
| A multipart upload is hidden, survives its gateway, and expires when idle | `TestObjectsAreVisibleNativelyAndUploadsAreNot`, `TestUploadSurvivesAGatewayRestart`, `TestIdleUploadsExpireInLogTime` |
| A refusal exits with 4, which a partial effect or an unknown outcome never does | `TestRejectedTransactionChangesNothing`, `TestIncompleteTransferIsNotReportedAsHavingNoEffect`, `TestUnknownOutcomeNamesTheResolveCommand` |
| `import` and `export` reproduce a tree, store no changing file, and write nothing outside the directory | `TestImportExportRoundTripAndResume`, `TestImportRefusesAFileRewrittenWithTheSameSize`, `TestExportDoesNotWriteThroughLinksToTheOutside` |

### Backups and upgrades

See [Backup](../docs/backup.md).

| Promise | Confirmed by |
|---|---|
| A backup holds one version despite concurrent writes | `TestBackupHasOneVersionDespiteWritesBeyondTheReadWindow` |
| A backup, an update and a restore resume after any interruption | `TestBackupResumesAfterAPowerLossAtAnyStep`, `TestUpdateIsRestorableAfterAPowerLossAtAnyStep`, `TestRestoreResumesOnlyTheSameBackup` |
| Only `--keep` removes a complete version | `TestUpdatesRetainEarlierVersionsUntilKeepCountIsSet`, `TestBackupRefusesToOverwrite`, `TestUpdateRefusesAnotherCluster` |
| A restore refuses a damaged backup, and replaces no other client's write | `TestDamagedOrIncompleteBackupIsNotRestored`, `TestRestoreReportsAndKeepsTheWritesOfOtherClients` |
| The data directories and backups of every release open | `TestEveryReleaseOpens`, `TestMigrationSurvivesACrash` |
| A node can go back to the previous release until `finalize-upgrade` | `TestNodeCanGoBackUntilTheUpgradeIsFinalized` |

## Faults

A schedule injects one fault for up to 6 s, heals it, waits for a commit, and starts the next within 2 s. The leader
is a victim in at least half of them, and a quarter of the node faults coincide with a partition.

| Kind | Real processes | Simulation |
|---|---|---|
| `kill` | SIGKILL of up to f nodes, then a restart | The same; unsynced writes survive |
| `pause` | SIGSTOP of up to f nodes | All traffic of the nodes is held back; their timers keep running |
| `partition` | Two sides, one direction or a single link. A proxy in front of each node holds the bytes back | The same, on the simulated network |
| `power-loss` | | Any number of nodes. All or a random half of their unsynced blocks are lost |
| `old-image` | | Up to f members and a removed node restart on disk images of any age, half of the time with a partition |
| `join`, `drain`, `replacement` | | Nodes are added; one is drained and removed; up to f get empty disks. These steps and `old-image` end at full redundancy |
| `index-drop`, `index-rebuild` | The operator's commands | The same |
| `index-file-loss` | 30% or all of the index files of any number of running nodes are deleted | The same |

## The clients

The clients work on about 600 keys in 32 folders, which are spread over the initial shards. Half of all choices go
to three folders. They run:

- folder transactions, and random mixes of puts, deletes, moves and copies, recursive ones too, at fresh and old snapshots;
- calls of `Transact` right after a commit, which only read, return an error, or are refused;
- puts of empty, inline, referenced, uploaded and multi-chunk bodies;
- gets of present and absent keys, and delimited, recursive, limited and paged listings, at fresh versions, old
  versions and long-open snapshots;
- one id through several nodes at once, with abandoned replies, a racing resolve, a later resend or different writes;
- lookups, resolves, and idempotency keys that several clients share;
- paged path, prefix and text searches, with scopes and minimum versions. Most bodies are text or HTML in several scripts, and
  some recur, also as binary objects;
- watches from fresh and old versions, which resume each other.

At the end they resolve every unknown outcome, search for every object, and read every key and body. `run` and the simulation repeat that read
through each node. The clients do not cover reads of a transaction's own writes or ranged reads of a body; the tests
of the Go client do.

## The checker

`internal/testing/history` imports nothing from the rest of the module. It reports the 20 earliest violations, each with its
rule and its line in the file. `TestDoctoredHistoryFails` and `TestDoctoredSearchOrWatchFails` show that each rule can
fail. The checker has its own glob matching and BM25. The clients record the terms of each body and query from a fixed
table, so it shares no tokenizer or query parser with the server either.

| Rule | Requirement |
|---|---|
| `unique_version`, `dense_versions` | Each version belongs to exactly one transaction, except those that a forced recovery skips |
| `snapshot_read` | Each get and listing equals the model at its version: keys, order, sizes, versions, metadata, body hashes, child prefixes and the start of the next page |
| `read_set` | Nothing that a commit read was written between its snapshot and its version. The checker derives the read set: a delimited listing depends on its gaps and on the first key of each child prefix |
| `precondition` | The sources of a committed transfer existed, and its destinations were free |
| `real_time` | A transaction's version exceeds every version that any client saw before it was sent |
| `fresh_snapshot` | A fresh snapshot includes every version that any client saw before it was requested. A read-only `Transact` counts as a fresh read at the version of its result |
| `current_reads` | `Transact` returns an error of its function, `not_found` or `already_exists` only from an attempt whose reads include every write that any client saw before the call |
| `one_outcome` | All replies about an id agree, and none forgets an outcome within its retention |
| `id_reuse` | A resend gets `id_reused` exactly if its writes differ |
| `idempotency` | At most one transaction commits under a key |
| `no_effect` | A refused request decides nothing. Visible writes of a refused or aborted one break `snapshot_read` |
| `true_refusal` | `not_found`, `already_exists` and `invalid_argument` were true at the snapshot |
| `true_conflict` | A conflict abort had a conflict with a commit that was sent before the abort's reply, and a key that it names is one |
| `search_answer` | Each page equals a scan of the model at its version: hits, order, sizes, versions, scores, totals, `unindexed` and whether a next page exists |
| `search_version` | All pages have one version, at or above the minimum that was requested |
| `retained_history` | No retained version is refused. Versions, changes and times equal the model |
| `watch_events` | A watch yields each transaction under its prefix once, whole and in order |
| `expiry` | No snapshot, outcome or journal entry expires more than 2 s early, and no page token within the limits of a restore. `record` does not know the snapshot window, and assumes 30 minutes of outcome retention |
| `error_code` | A valid request fails only with a code that a fault explains |
| `final_state` | A read of the whole store, after the last commit, equals the model |
| `complete_history` | Every unknown outcome was resolved |

A history is a file of JSON lines: a header with `quire_history_format`, then one operation or fault event per line,
with `start_ns` and `end_ns` on one strictly increasing clock. `internal/testing/history/operation.go` defines the fields.
Hashes are the first 8 bytes of SHA-256. To investigate a violation, print its line and `grep` for its id or key.

`go test ./internal/testing/history -run '^$' -bench Check -benchtime 1x` checks 2 million operations, half of them commits,
in 37 s and 1.6 GB of memory (8 cores of a busy AMD EPYC). Memory grows with the commits, not with the reads.

## Scenarios

The tests of `internal/testing/faulttest` run a whole cluster under `testing/synctest`, with network delay and log syncs of
up to 32 ms. Each runs under the clients above and ends with the history check. The package takes about 2 minutes on two
cores. The race detector makes scenarios over ten times slower, so with `-short` each package of scenarios runs only
those that its `main_test.go` lists. Run it through `scripts/test-race.sh`, which avoids a crash of the detector on the timers of `testing/synctest`.

| Test | Requirement |
|---|---|
| `TestRandomFaults` | All four kinds of faults on 1, 3, 5 and 12 nodes |
| `TestSeparateRolesUnderRandomFaults` | Random faults where voters, gateways and storage nodes are separate |
| `TestRandomImagesAcrossMembershipChanges` | Old images, joins, drains, replacements, power loss and partitions, from 1, 3 and 5 nodes |
| `TestProcessOnImageFromBeforeGrowthRejoins` | A real process on its one-node image rejoins the three-node cluster, with and without seeds |
| `TestPowerLossAtAcknowledgement` | A commit keeps its version and bytes when a minority, all nodes or the only node loses power at its acknowledgement |
| `TestDeferredSyncsAcknowledgeNothingEarly` | At 1,000 puts a second, none is acknowledged while only one voter or only one holder can sync |
| `TestLargeBodySurvivesDestroyedHolders` | On 3 and 5 real processes, a 300 MB body is readable after its gateway and f-1 holders are destroyed at its acknowledgement, and after every other node is replaced in turn. It needs 1.5 GB of temporary space |
| `TestCommitsResumeWithMinorityKilled` | With the leader down, and two of 5 or 12 nodes, commits resume within 5 s and every body is readable |
| `TestPausedLeaderProcess`, `TestPausedLeaderInSimulation` | A leader that resumes after its successor has committed gives the new value or a refusal. The first uses real processes |
| `TestPartition` | A minority acknowledges nothing and refuses within 5 s, also under one-way loss. The majority commits, after at most 5 elections |
| `TestMinorityWithAllVotersRefuses` | Five of 12 nodes refuse commits although they hold every voter |
| `TestLeaderLosesOneFollower` | One cut link causes no election and stops no commits |
| `TestResendAfterLostReply` | A resend has one version after the leader dies and after all nodes restart, and past the retention, where only a generated id gets `outcome_expired` |
| `TestNoDecisionUsesTheWallClock` | A check of the source instead of a scenario: a node, the Go client and the S3 gateway use only monotonic time, except in a list of files that handle write times, display, certificates and suspends. Libraries are not checked |
| `TestBodiesStayOutOfConsensus` | Marker bytes in bodies and manifests reach no voter's files, Raft connection or proposal connection. They do reach the blob holders, and a marker in a key does reach the log |

```sh
go test ./internal/testing/faulttest -run TestRandomFaults -fault.seed=100 -fault.seed-count=50 -fault.duration=2m -timeout=1h
go test ./internal/testing/faulttest -run 'TestRandomFaults/nodes=5,' -fault.seed=117 -fault.seed-count=1 -v
```

A failed test prints its replay command and saves its history. A seed fixes the fault schedule and the random streams
of the clients, the network and the disks, but not the Go scheduler, so add `-count` if one replay passes.

## Repair and recovery scenarios

The tests of `internal/testing/healtest` run the same clients and checker. Those that drop commits on purpose, or need empty blob
groups, check their own reads instead.

| Test | Requirement |
|---|---|
| `TestGatewayAndHoldersDestroyedAtAcknowledgement`, `TestMinorityDestroyed`, `TestZoneDestroyed`, `TestEveryOriginalNodeDestroyedInTurn` | Destroying up to f nodes, or one of three zones, loses nothing, on 3 to 30 nodes |
| `TestLargeMinorityCrashesAndReturns` | 14 of 30 nodes crash and return with nothing lost |
| `TestGrowthFromOneNode`, `TestDrainAndRemove`, `TestShardsSplitAndMoveWhileLeadersDie`, `TestTenantSpreadsBySize` | Joins, drains, splits, merges and moves change no answer |
| `TestRemoveRefusesToLoseData`, `TestShrunkClusterRetiresOnlyEmptyBlobGroups`, `TestRollingRestartCausesNoErrorAndNoRepair` | As named |
| `TestRepairFromOldImageKeepsTheOnlyCopy`, `TestNodeWithTheOnlyCopyIsNotRemoved` | Repair runs while one holder is on an old image, one missed the puts and the third is down. The data returns with the third, which cannot be removed meanwhile. `TestRepairFromOldImageOnProcesses` in `faulttest` does this with real processes |
| `TestNoMajorityForgetsACommit` | Nodes that return on empty disks or old images form no majority without an acknowledged commit |
| `TestImageFromBeforeGrowthRejoins`, `TestImageFromBeforeShrinkingRejoins`, `TestImagesOfAnOldMajorityElectNoLeader`, `TestVoterRejoinsAfterAllPeersWereReplaced` | An image from before a membership change serves nothing stale, and rejoins |
| `TestUndetectedOldImagesStopAtFirstContact` | Images without seeds, behind a partition, stop when it heals |
| `TestSuspendEndsTheConfirmationOfVersions`, `TestWallClockStepsCauseNoError` | As named |
| `TestNodeMajorityRule` | A leader with every voter but a minority of the nodes refuses commits, and can still replace or remove members |
| `TestForcedRecoveryRefusesToDropAppliedCommits`, `TestForcedRecoveryFencesSilentNodes` | After `cluster recover`, no node answers from a dropped commit |
| `TestRandomForcedRecoveries` | The same for interrupted, concurrent and repeated recoveries. `-healtest.recoveryseeds N` runs N seeds |

`TestEveryReleaseOpens`, in `internal/testing/formattest`, opens the data directories and the backup that each release wrote.

## Disk scenarios

The tests of `internal/testing/disktest` share `internal/testing/scenario` with the tests above, and run a lighter load. The read window
is 8 s and the upload lease 6 s, so collection runs every few seconds. The package takes about 2 minutes on two cores.

| Test | Requirement |
|---|---|
| `TestDamagedFiles` | Flipped bits or a cut tail in each of 12 kinds of file, on every node in turn, are reported and lose nothing |
| `TestOutcomesDamagedWhileRunning` | A leader that finds damage rebuilds its state without stopping |
| `TestSoleNodeRefusesDamagedCertifier`, `TestDamagedMajorityRefuses` | Without an intact majority, the cluster refuses instead of starting empty |
| `TestStalledDisk` | During a stall of 30 s, commits and reads go on through every node, and the leader hands over |
| `TestReadThatBeginsWithAStallUsesAnotherNode` | An HTTP read that enters the disk before the stall is detected is answered within 2 s |
| `TestReadWaitsForLaggingReplica` | A read through another node right after a commit sees it, although that node's replica is one version behind |
| `TestFailedSync` | After a failed sync of each of 7 kinds of file the node stops, syncs nothing more, and has acknowledged nothing that is lost |
| `TestRestartAfterFailedSyncSurvivesPowerLoss` | The node restarts while the pages of the failed sync are cached, commits and loses power. Nothing is lost or damaged |
| `TestUnreadableFiles`, `TestFilesUnreadableWhileRunning` | Reads of each kind of file return EIO, on every node in turn, and nothing is lost |
| `TestTransientReadErrorsAtStartLoseNothing`, `TestTransientReadErrorOnEveryVoterKeepsTheOutcomes` | Reads return EIO on all nodes at once for some seconds, and nothing is lost |
| `TestSoleNodeRefusesADamagedLastRaftRecord`, `TestSoleNodeRefusesALogBehindItsReplica` | A log that has lost its last commits serves no version |
| `TestOneDiskFull` | One disk without a free byte stops nothing, also across restarts |
| `TestAllDisksFilledByPuts`, `TestAllDisksFilledByAnotherProgram` | Puts get `no_space`, reads and deletes work, and the freed space restores puts |
| `TestExhaustedDisksRefuseEveryCommit` | Without the reserve, deletes are refused too |
| `TestCollectionDuringUpload` | A slow or held upload survives collections. A released one is refused or wholly readable |
| `TestCollectionDuringMoves` | Objects that move between the ends of the key space survive scans at different times |
| `TestCollectionWithShardUnreachable` | An incomplete scan deletes nothing |
| `TestCollectionKeepsPinnedChunks` | A pinned snapshot keeps its bodies, and its end frees them |
| `TestDeletedObjectsFreeTheirSpace` | Half of the objects are deleted, and at least 88% of their space returns, also on a node that was down. Moves then cause no scan |
| `TestSteadyChurnLevelsOff` | Packs, indexes, bundles, stores, journals, the log, outcomes and the heap stop growing |

## Limits under load

`internal/testing/limittest` starts nodes and an S3 gateway as processes that are configured for 1 GiB each. One token floods them with
the costliest requests, at and past the [limits](../docs/admission.md), through the Go client, gRPC, JSON, HTTP and S3. The test fails if a
process's peak resident memory exceeds 1 GiB, or if a request of a second token fails. It logs that token's latency.
Seeded combinations add costly documents, and each runs until other tokens have been served on every interface.

```sh
go test -v ./internal/testing/limittest -node-count 3 -load-duration 5s
go test -v ./internal/testing/limittest -run RandomlyCombined -combination-seed 7  # six loads at once, under RLIMIT_DATA
```

## Planted defects

```sh
go test ./internal/testing/plantedtest -planted -timeout 30m
```

This compiles each defect in with `go test -overlay`, so none is in the source or in a release binary, and requires that
the named test fails with the expected symptom. Without `-planted` it only checks that each substitution still applies.

| Defect | Caught by |
|---|---|
| A holder acknowledges a bundle before its sync | `TestPowerLossAtAcknowledgement` |
| A holder or a voter acknowledges before its deferred sync | `TestDeferredSyncsAcknowledgeNothingEarly` |
| A log trusts the cached records of a failed sync | `TestRestartAfterFailedSyncSurvivesPowerLoss` |
| A log trusts the cached header of a failed close | `TestRestartAfterFailedSyncMakesCachedRecordsDurable` |
| A damaged replica empties itself for a peer on an old image | `TestDamagedReplicaIsNotClearedForAnOldImage` |
| A former member deletes a blob group without a handoff | `TestRepairFromOldImageKeepsTheOnlyCopy` |
| Repair counts a restarted holder as complete | `TestNodeWithTheOnlyCopyIsNotRemoved` |
| A gateway proposes a move before it has checked the destination | `TestMovesAreResolvedFromTheListing` |
| `Transact` reads a stale snapshot, or a gateway confirms a changed one | `TestNoAttemptOfTransactReadsAStaleSnapshot`, `TestConfirmSnapshotRefusesAChangedFolder`; `TestRandomFaults`: `fresh_snapshot` |
| The certifier skips the range check | `TestRandomFaults`: `read_set` |
| A voter forgets outcomes on restart | `TestDamagedFiles`: a resend commits again |
| A replica serves a read one version early | `TestReadWaitsForLaggingReplica` |
| A gateway keeps a speculative read that a commit has superseded | `TestRandomFaults`: `snapshot_read` |
| A voter votes at once after a restart | `TestOldImagesFormNoMajority` |
| A voter trusts the configuration of an old image | `TestImageFromBeforeGrowthRejoins` |
| A leader omits the restart mark | `TestUndetectedOldImagesStopAtFirstContact` |
| A voter votes at once after a suspend | `TestRevertToMachineSnapshotFormsNoMajority` |
| A suspend extends a lease | `TestSuspendEndsTheConfirmationOfVersions` |
| A recovering voter votes for a log below its floor | `TestOldImageVotesOnlyForLogAtFloor` |
| A voter campaigns without a pre-vote | `TestPartialLinkFailuresCauseFewElections` |
| The collector marks only the newest versions, and so collects pinned chunks | `TestCollectionKeepsPinnedChunks` |
| The collector sweeps above the lease floor | `TestCollectionDuringUpload` |
| The collector sweeps after an incomplete scan | `TestCollectionWithShardUnreachable` |
| An index claims commits that it has not read | `TestRandomFaults`: `search_answer` |

## Index scenarios

The tests of `internal/testing/indextest` run the same clients and checker on a simulated cluster with a journal retention of
15 s. They can delay the replies to one node's own requests, so that its builder lags while it goes on answering. The
package takes about a minute on two cores.

| Test | Requirement |
|---|---|
| `TestRandomIndexFaults` | Drops, rebuilds, lost index files, kills, power loss, lag and partitions on 1, 3 and 5 nodes. It takes the `-fault` flags above |
| `TestJournalTrimmedAroundDelete`, `TestBuilderResumesAroundRetention` | A builder that resumes when the journal starts just before, at or after a delete does not show the deleted key. The second runs under load |
| `TestMoveAcrossDelayedSourceOrPartition` | Every answer has exactly one name of an object that moves between shards and partitions while one node lags |
| `TestFifteenMinuteOutage` | With the default retention, an absent builder holds back no journal, and converges without a bulk rebuild. Commits stay under 1 s, and index files under 2 MiB |
| `TestInterruptedRecovery` | A recovery converges after it is killed twice, or stalled for longer than the retention |
| `TestRecoveryPaths` | A builder resumes from the journal, from the standby's copy or by a rebuild, depending on which files are left |
| `TestPagedSearchAcrossFault` | All pages have one version, or the search is refused, across newer generations, a rebuild, a drop and a builder's death |
| `TestOldGenerationAnswersDuringRebuild`, `TestMoveAndCopyInsidePartitionTokenizeNothing` | As named |
| `TestBadQueriesAreRefused` | Malformed and expensive queries get the right error without a retry |

This imports a directory of real text, moves, copies, overwrites and deletes a fifth of it, and compares several hundred
searches with a scan: after incremental indexing, after a rebuild and after a drop. The scan uses the server's tokenizer,
but the words of each query are cut from a file without it, and must find that file.

```sh
QUIRE_TEXT_CORPUS=CORPUS_DIRECTORY go test ./internal/testing/indextest -run RealText -v -timeout 1h
```
