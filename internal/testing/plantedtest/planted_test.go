package plantedtest

import (
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

var isEnabled = flag.Bool("planted", false, "compile each planted defect and run the test that must catch it")

// defect replaces the only occurrence of original in file. Paths are relative to internal/.
type defect struct {
	name                        string
	file, original, replacement string
	// testPattern selects the tests of testPackage, whose output must match symptom.
	testPackage, testPattern, symptom string
}

var defects = []defect{
	{
		"continue_session_on_old_image",
		"ordering/consensus/sessionfile.go", " && stored.isInLog(n.log)", " && (stored.isInLog(n.log) || true)",
		"ordering/consensus", "TestUnconfirmedSessionElectsNoLeader/^old_image$", `became the leader`,
	},
	{
		"forward_no_session_claim",
		"ordering/consensus/messages.go", "encoded.Claims = l.reads.running.claims", "_ = l",
		"ordering/consensus", "TestUnconfirmedSessionElectsNoLeader/another_host", `became the leader`,
	},
	{
		"confirm_reverted_write_count",
		"ordering/consensus/session.go", " && claim.WriteCount >= observed.writeCount", "",
		"ordering/consensus", "TestUnconfirmedSessionElectsNoLeader/observed_write", `became the leader`,
	},
	{
		"confirm_session_after_silence",
		"ordering/consensus/session.go", "|| !mayOthersCommit {", "|| !mayOthersCommit || true {",
		"ordering/consensus", "TestUnconfirmedSessionElectsNoLeader/partition", `became the leader`,
	},
	{
		"omit_decisions_of_the_receivers_last_version",
		"ordering/certifier/outcomestore/partialtransfer.go", "it.value.Version >= r.firstVersion", "it.value.Version > r.firstVersion",
		"ordering/certifier", "TestPartialSnapshot", `resend of record`,
	},
	{
		"keep_decisions_across_a_version_gap",
		"ordering/certifier/snapshot.go", "!slices.Equal(receiver.GapIds, sender.GapIds)", "slices.Contains(sender.GapIds, 0)",
		"ordering/certifier", "TestSnapshotAfterAVersionGap", `resend of record|dropped record`,
	},
	{
		"sweep_under_changed_retention",
		"data/retention/inheritance.go", "r.startTimeMs, r.updateTimeMs = timeMs, timeMs", "_ = timeMs",
		"data/retention", "TestChangeOfARetentionStopsTheRunningSweep", `the earlier row has isExpired=true`,
	},
	{
		"leave_witnesses_unguarded",
		"gateway/witnesses.go", "buildRangeSet(present, record.GuardRanges)", "buildRangeSet(present[:0], record.GuardRanges)",
		"gateway", "TestListingDependsOnlyOnTheExistenceOfItsWitnesses", `after deletion: isCommitted is true`,
	},
	{
		"guard_deleted_witness",
		"gateway/witnesses.go", "entries[index].Exists()", "index < len(entries)",
		"gateway", "TestListingDependsOnlyOnTheExistenceOfItsWitnesses", `after deletion: isCommitted is true`,
	},
	{
		"advance_guard_past_witnesses",
		"gateway/commitlease.go", "err = g.protectRecord(ctx, attempt)", "record.GuardVersion = attempt.guardVersion",
		"gateway", "TestListingDependsOnlyOnTheExistenceOfItsWitnesses", `after deletion: isCommitted is true`,
	},
	{
		"guard_witnesses_of_chained_record",
		"gateway/witnesses.go", " && attempt.group == nil", "",
		"gateway", "TestFollowerOfAWriteGroupAbortsWithoutItsWitness", `expected an abort`,
	},
	{
		"accept_forged_read_ticket",
		"gateway/historyscope.go", "!slices.ContainsFunc(g.sealer.getKeys(), isSealedBy)", "slices.ContainsFunc([]sealKey{}, isSealedBy)",
		"gateway/publicapi", "TestRawReadBelowAPurgeNeedsAnEarlierTicket", `expected 400`,
	},
	{
		"forget_purge_before_the_journal",
		"data/retention/sweep.go", " && purge.oldest.Version <= journalFloor", "",
		"testing/retentiontest", "TestWatchNamesNoPurgedKeyAfterTheSweep", `precedes the purge`,
	},
	{
		"start_versioning_after_a_versioned_write",
		"gateway/historyservice/versioningstart.go", "min(lastEarlierTimeMs+1, firstLaterTimeMs)", "lastEarlierTimeMs + 1",
		"testing/retentiontest", "TestSuppliedStartTimeExpiresNoVersionedWriteOfTheSameTime", `is map\[\] \(error snapshot_too_old`,
	},
	{
		"acknowledge_purge_within_lease",
		"gateway/historyscope.go", "purgeLeaseDuration * 6 / 5", "0",
		"testing/retentiontest", "TestEveryNodeRefusesAPurgedObjectAtOnce", `expected`,
	},
	{
		"acknowledge_before_bundle_sync",
		"data/blob/batchstore.go", "err = s.log.Sync()", "_ = s.log",
		"testing/faulttest", "TestPowerLossAtAcknowledgement/^1_of_1$", `no successful read|did not reach the expected status`,
	},
	{
		"acknowledge_during_bundle_sync",
		"data/blob/batchstore.go", "err = s.log.Sync()", "go s.log.Sync()",
		"testing/faulttest", "TestStalledBundleSyncAcknowledgesNothingEarly", `before the bundle log could sync it`,
	},
	{
		"acknowledge_before_deferred_bundle_sync",
		"data/blob/handlers.go", "err = h.batches.storeDeferred(request.GroupId, request.Items)",
		"h.tasks.Start(func(context.Context) { _ = h.batches.storeDeferred(request.GroupId, request.Items) })",
		"testing/faulttest", "TestDeferredSyncsAcknowledgeNothingEarly", `before a second disk could sync it`,
	},
	{
		"acknowledge_before_deferred_log_sync",
		"ordering/consensus/writer.go", "case !queue.isWriting &&", "case queue.isDeferred || !queue.isWriting &&",
		"testing/faulttest", "TestDeferredSyncsAcknowledgeNothingEarly", `before a second disk could sync it`,
	},
	{
		"ignore_lost_last_outcomes",
		"tools/backup/lastoutcomes.go", "err = s.checkLastOutcomesKept(m.version)", "err = nil",
		"tools/backup", "TestAbortAfterTheLastCommitSurvivesARestore/segment_true/lost", `expected the body "current"`,
	},
	{
		"trust_cached_log_tail",
		"storage/wal/open.go", "int64(syncedLength), int64(length))", "int64(length), int64(length))",
		"testing/disktest", "TestRestartAfterFailedSyncSurvivesPowerLoss/^nodes=3$", `the node reported damage`,
	},
	{
		"trust_cached_segment_header",
		"storage/wal/open.go", "if header.state != stateClosed {", "if header.state == stateClosed {\nreturn header.length, false, file.SyncData()\n} else {",
		"storage/wal", "TestRestartAfterFailedSyncMakesCachedRecordsDurable", `has a successor but no final length`,
	},
	{
		"clear_replica_for_old_image",
		"data/shard/reconcile.go", "< max(minVersion, c.reseedVersion)", "< minVersion",
		"data/shard", "TestDamagedReplicaIsNotClearedForAnOldImage", `does not hold range`,
	},
	{
		"replay_without_retentions",
		"data/shard/peerreplay.go", "return append(streams, retentionStream), nil", "return streams, nil",
		"data/shard", "TestReplicaBelowTheFeedFloorReplaysTheJournalsOfItsPeers", `the retentions are`,
	},
	{
		"replay_past_the_slowest_stream",
		"data/shard/peerreplay.go", "min(block.Through, stream.page.Through), estimate", "min(target, stream.page.Through), estimate",
		"data/shard", "TestReplicaBelowTheFeedFloorReplaysTheJournalsOfItsPeers", `node 1 lists|journal block has`,
	},
	{
		"replay_across_a_version_gap",
		"data/shard/peerreplay.go", "max(state.Watermarks.LastGapEnd, state.Watermarks.JournalFloor)", "state.Watermarks.JournalFloor",
		"data/shard", "TestReplicaIsReseededWhereNoReplayIsAllowed/version_gap", `expectsReseeding is true`,
	},
	{
		"replay_the_journal_of_a_lacking_replica",
		"data/shard/journalsource.go", "len(r.GetDifferenceRecord().LackingRanges) > 0 || ", "",
		"data/shard", "TestReplicaWithLackingRangesSuppliesNoJournal", `the lacking replica answered`,
	},
	{
		"move_a_page_bound_past_needed_history",
		"data/shard/store/pagestore/bounds.go", "isNeeded || err != nil {", "isNeeded && err != nil {",
		"data/shard/store/pagestore", "TestRecomputedBoundsChangeNoRead", `differ|Get at version`,
	},
	{
		"confirm_an_erasure_without_its_checks",
		"data/collector/erasure.go", "final.checks, final.hasRewritten = checks, true", "final.checks, final.hasRewritten = checks[:0], true",
		"testing/retentiontest", "TestNodeErasesAPurgeAfterALongAbsence", `is still in`,
	},
	{
		"pass_a_barrier_without_a_release",
		"data/collector/barrier.go", "len(incarnations) < len(responses) {", "len(incarnations) == 0 {",
		"data/collector", "TestBarrier", `has passed`,
	},
	{
		"serve_old_reads_without_their_history",
		"data/shard/read.go", "version < state.currentVersion || ", "",
		"data/shard", "TestRangeWithIncompleteHistoryServesOnlyCurrentReads", `the pinned \w+ has returned`,
	},
	{
		"export_a_range_without_its_history",
		"data/shard/export.go", "if !state.held.Covers(scope.keyRange) {", "if false {",
		"data/shard", "TestRangeWithIncompleteHistoryServesOnlyCurrentReads", `the export has returned`,
	},
	{
		"continue_a_transfer_without_its_lease",
		"data/shard/transfersource.go", "!granted.ranges.CoversSet(ranges) || ", "",
		"data/shard", "TestImportStartsAgainAfterARestartOfItsSource", `has continued the transfer`,
	},
	{
		"repeat_a_refused_import_in_stages",
		"data/shard/stagedimport.go", " && !c.needsKeyOrder", "",
		"data/shard", "TestReplicasWithDamagedHistoriesRepairEachOther", `timeout while waiting until both replicas serve`,
	},
	{
		"skip_a_segment_that_moves_during_a_transfer",
		"data/shard/store/pagestore/historytransfer.go", "s.history.findSegment(source.number) == nil) {\n", "s.history.findSegment(source.number) == nil) {\nnext.Position = start + 1<<segmentOffsetBits\n",
		"data/shard/store/pagestore", "TestExportOfOldValuesSurvivesTheReclamationOfItsSegment", `differ from the`,
	},
	{
		"omit_the_open_segment_from_a_transfer",
		"data/shard/store/pagestore/historytransfer.go", "s.history.sealSegment()", "",
		"data/shard/store/pagestore", "TestRangesImportedInStagesMatchPebbleStore", `differ|Get at version`,
	},
	{
		"hold_a_range_without_its_old_values",
		"data/shard/stagedimport.go", "histories.ImportHistory(part)", "histories.ImportHistory(part[:0])",
		"testing/retentiontest", "TestIncompleteReplicaLosesNoPinnedBody", `returns another body`,
	},
	{
		"delete_group_without_handoff",
		"data/blob/reconcile.go", "if err := h.handOffGroup(ctx, group, state); err != nil {", "if err := ctx.Err(); err != nil {",
		"testing/healtest", "TestRepairFromOldImageKeepsTheOnlyCopy", `no successful read`,
	},
	{
		"own_delay_extends_node_majority",
		"cluster/heartbeat/tracker.go", "o.Report != nil && o.Silence+o.OwnDelay < silenceLimit }", "o.Report != nil && o.Silence < silenceLimit }",
		"cluster/heartbeat", "TestOwnPauseMakesNoMemberDownAndGrantsNoMajority", `expected a refusal`,
	},
	{
		"confirm_handoff_from_unverified_index",
		"data/blob/handlers.go", "h.useInventory(kind, operation)", "h.useUnverifiedInventory(kind, operation)",
		"data/blob", "TestDrainKeepsTheOnlyCopyBesideAnUnverifiedMember", `released the group to an unverified member`,
	},
	{
		"audit_with_unverified_index",
		"data/blob/storekeeper.go", "if !chunks.isVerified.Load() {", "if false {",
		"data/blob", "TestUnverifiedHolderConfirmsNoChunkOfAMissingPack", `the request for audit returned error <nil>`,
	},
	{
		"start_without_stored_groups",
		"data/blob/chunkindex.go", "visit(entry.groupID)", "_ = visit",
		"data/blob", "TestUnverifiedFormerMemberReportsNoHandoff", `expected a surplus group and no handoff`,
	},
	{
		"trust_rows_in_new_packs",
		"data/blob/indexverification.go", "entry.position.Segment >= firstNewPack || usage", "entry.position.Segment >= firstNewPack:\ncase usage",
		"data/blob", "TestRowsOfAMissingPackAreFoundInsideItsSuccessor", `FAIL: TestRowsOfAMissingPack`,
	},
	{
		"trust_rows_in_damaged_packs",
		"data/blob/indexverification.go", " || usage != nil && usage.IsDamaged:", ":",
		"data/blob", "TestDrainKeepsTheOnlyCopyBesideAnUnverifiedMember", `FAIL: TestDrainKeepsTheOnlyCopyBesideAnUnverifiedMember/(invalid_header|truncated)`,
	},
	{
		"erase_by_estimate",
		"data/blob/compaction.go", "if livePercent == maxLivePercent && len(", "if livePercent = min(livePercent, maxLivePercent); len(",
		"data/blob", "TestErasureAndCompactionWaitForTheVerification", `still has garbage`,
	},
	{
		"forget_quorum_of_start",
		"data/blob/replacement.go", "maxQuorum = min(maxQuorum, h.startQuorum.Load())", "",
		"data/blob", "TestDamageThatTheVerificationFindsHasTheQuorumOfTheStart", `the unindexed quorum is 2`,
	},
	{
		"trust_restarted_repair_source",
		"data/blob/verification.go", "intersectsEveryQuorum(group, s.verifiedIDs)", "intersectsEveryQuorum(group, s.comparedIDs)",
		"testing/healtest", "TestNodeWithTheOnlyCopyIsNotRemoved", `expected a refusal`,
	},
	{
		"fence_covers_restored_history",
		"cluster/controller/versiongap.go", "topology.MoveWholeFenceToLastGap(next)", "",
		"tools/backup", "TestFenceOfARestoreDoesNotCoverTheRestoredHistory", `was unfinished`,
	},
	{
		"verify_backup_before_fence",
		"tools/backup/restore.go", "release.ClusterVersion7); !isActive {", "release.ClusterVersion7); isActive {",
		"tools/backup", "TestDestinationIsFencedWhileTheBackupIsVerified", `expected a refusal: true`,
	},
	{
		"abandoned_restore_begins_another_fence",
		"tools/backup/restore.go", "if r.hasBegunFence {\n", "if false {\n",
		"tools/backup", "TestAbandonedWholeRestoreBeginsNoFurtherFence", `expected one ended fence`,
	},
	{
		"confirm_purge_beside_pending_erasures",
		"data/shard/erasure.go", " && !r.retentions.HasErasureThrough(timeMs)", "",
		"testing/retentiontest", "TestWaitForErasureCoversTheNamesOfErasedVersions", `is still in`,
	},
	{
		"select_skipped_time",
		"tools/backup/skippedtimes.go", "if instant.After(skipped.After) &&", "if false &&",
		"tools/backup", "TestTimeThatAReversedClockStepSkippedSelectsNoState", `expected a refusal`,
	},
	{
		"serve_with_skipped_release",
		"base/release/release.go", ", max(s.Max, peer.Max)-1)", ")",
		"testing/upgradetest", "TestNodeServesOnlyWithAnAdjacentRelease", `got error <nil>`,
	},
	{
		"read_any_object_within_restore",
		"gateway/publicapi/restorefence.go", `|| fence.Prefix == "" {`, "|| true {",
		"gateway/publicapi", "TestSingleGetWithinAnEndedRestoreFindsOnlyAListedVersion", `returned <nil>`,
	},
	{
		"accept_batched_revert_in_place",
		"gateway/revert.go", "if w.past.Batched || len(w.past.Start) > 0 {", "if false {",
		"gateway", "TestBatchedRevertThatCanReplaceAnObjectIsRefused", `expected invalid_argument with the safe steps`,
	},
	{
		"propose_before_destination_check",
		"gateway/submit.go", "err != nil || slices.ContainsFunc(entries, object.Entry.Exists)", "err != nil || slices.ContainsFunc(entries[:0], object.Entry.Exists)",
		"gateway", "TestMovesAreResolvedFromTheListing", `expected already_exists`,
	},
	{
		"grant_turn_at_stale_snapshot",
		"gateway/turnreader.go", "return r.gateway.shards.writes.FindEquivalentVersion(snapshot, r.folders...)", "return 1",
		"gateway", "TestNoAttemptOfTransactReadsAStaleSnapshot", `stale`,
	},
	{
		"grant_turn_at_stale_snapshot_under_faults",
		"gateway/turnreader.go", "return r.gateway.shards.writes.FindEquivalentVersion(snapshot, r.folders...)", "return 1",
		"testing/faulttest", "TestRandomFaults/^nodes=[35],", `(current_reads|fresh_snapshot|snapshot_read): line`,
	},
	{
		"keep_stale_answer_of_replica",
		"gateway/turnreader.go", "r.response.GetSnapshot() < minVersion", "r.response == nil",
		"gateway", "TestReplicaThatIsBehindReadsAgain/^one_gateway$", `stale`,
	},
	{
		"keep_stale_answer_of_direct_read",
		"../directread.go", "isStale := response.Snapshot < answer.EquivalentVersion", "isStale := false",
		"gateway", "TestReplicaThatIsBehindReadsAgain/^discovery$", `stale`,
	},
	{
		"trust_absence_at_old_version",
		"gateway/submit.go", "item.AbsentKeyMask, item.AbsenceVersion = keyMask, version", "_ = keyMask",
		"gateway", "TestDestinationIsCheckedAtAReplicaThatIsBehind/destination_written", `expected already_exists`,
	},
	{
		"propose_after_unconfirmed_absence",
		"gateway/submit.go", "err = g.checkDestinationsExactly(ctx, attempt)", "",
		"gateway", "TestDestinationIsCheckedAtAReplicaThatIsBehind/destination_written", `expected already_exists`,
	},
	{
		"send_absence_check_to_old_leader",
		"gateway/submit.go", "< release.ClusterVersion7", "< release.ClusterVersion6",
		"gateway", "TestDestinationIsCheckedAtAReplicaThatIsBehind/before_finalization", `needsReplicas true`,
	},
	{
		"confirm_absence_below_history",
		"ordering/certifier/absence.go", "version >= history.floor && ", "",
		"ordering/certifier", "TestAbsenceIsNotConfirmedWithoutEvidence", `trimmed history`,
	},
	{
		"confirm_absence_at_foreign_version",
		"ordering/certifier/absence.go", "version >= m.GetWatermarks().LastGapEnd && ", "",
		"ordering/certifier", "TestAbsenceIsNotConfirmedWithoutEvidence", `foreign version`,
	},
	{
		"confirm_absence_before_snapshot",
		"ordering/certifier/absence.go", " && record.GetSnapshot() <= history.version", "",
		"ordering/certifier", "TestAbsenceIsNotConfirmedWithoutEvidence", `unapplied snapshot`,
	},
	{
		"refuse_resend_with_unconfirmed_absence",
		"ordering/sequencer/propose.go", "*decision = Decision{Err: errResendUnchecked}", "_ = errResendUnchecked",
		"ordering/sequencer", "TestResendWithAnUnconfirmedAbsenceHasAnUnknownOutcome", `expected outcome_unknown`,
	},
	{
		"refuse_held_record",
		"ordering/sequencer/propose.go", "if decision.Err != nil && !errcode", "if false && !errcode",
		"ordering/sequencer", "TestUnreachableHeldRecordHasAnUnknownOutcome", `expected outcome_unknown`,
	},
	{
		"append_held_record_after_deadline",
		"ordering/sequencer/entry.go", "released.meetsDeadline(leaderTime) && ", "",
		"ordering/sequencer", "TestHeldRecordIsNotAppendedAfterItsDeadline", `expected no commit`,
	},
	{
		"check_only_the_last_destination",
		"gateway/submit.go", "keyMask |= 1 << index", "keyMask = 1 << index",
		"gateway", "TestEachOfManyDestinationsIsCheckedAtAReplicaThatIsBehind", `expected already_exists`,
	},
	{
		"omit_destination_beyond_the_key_mask",
		"gateway/submit.go", " || index >= maxMaskedKeyCount", "",
		"gateway", "TestEachOfManyDestinationsIsCheckedAtAReplicaThatIsBehind", `expected already_exists`,
	},
	{
		"report_applied_version_of_one_shard",
		"data/shard/routerget.go", "version = min(version, cmp.Or(group.olderVersion, version))", "version = cmp.Or(group.olderVersion, version); break",
		"data/shard", "TestGetAtAppliedVersionReturnsThatOfTheOldestReplica", `expected none at`,
	},
	{
		"check_absence_of_another_record",
		"ordering/sequencer/propose.go", "RecordIndex: uint32(recordCount)", "RecordIndex: uint32(index)",
		"ordering/sequencer", "TestAbsenceChecksApplyToTheirOwnRecordsBehindAChain", `expected status`,
	},
	{
		"refuse_proposal_with_a_held_record",
		"ordering/sequencer/certify.go", "own.err != nil && own.hasHeldChain", "false",
		"ordering/sequencer", "TestRefusedEntryLeavesTheOutcomeOfAHeldRecordUnknown", `expected outcome_unknown`,
	},
	{
		"append_held_record_into_a_range_lease",
		"ordering/sequencer/entry.go", " && t.passRangeGate(released, c)", "",
		"ordering/sequencer", "TestHeldRecordObeysARangeLeaseThatBeganMeanwhile", `expected a blocked record`,
	},
	{
		"confirm_changed_snapshot",
		"gateway/confirm.go", "if isChanged ||", "if isChanged && false ||",
		"gateway", "TestConfirmSnapshotRefusesAChangedFolder", `the confirmation of snapshot`,
	},
	{
		"confirm_changed_snapshot_under_faults",
		"gateway/confirm.go", "if isChanged ||", "if isChanged && false ||",
		"testing/faulttest", "TestRandomFaults/^nodes=[35],", `(current_reads|snapshot_read): line`,
	},
	{
		"skip_range_check",
		"ordering/certifier/certify.go", "if m.history.isRangeWritten(", "if false && m.history.isRangeWritten(",
		"testing/faulttest", "TestRandomFaults/^nodes=3,", `read_set: line`,
	},
	{
		"forget_outcomes_on_restart",
		"ordering/certifier/machine.go", "config.Directory, checkpoint.OutcomeRuns,", "config.Directory, nil,",
		"testing/disktest", "TestDamagedFiles/^identity$", `the resend has outcome|one_outcome: line`,
	},
	{
		"serve_read_early",
		"data/shard/read.go", "if r.progress.getApplied() >= version {", "if r.progress.getApplied()+1 >= version {",
		"testing/disktest", "TestReadWaitsForLaggingReplica", `read \[\] with body hash`,
	},
	{
		"keep_stale_speculative_read",
		"gateway/read.go", "FindEquivalentVersion(snapshot, keys...) > recent:", "FindEquivalentVersion(snapshot, keys...) > snapshot:",
		"testing/faulttest", "TestRandomFaults/^nodes=5,", `snapshot_read: line`,
	},
	{
		"vote_at_once_after_restart",
		"ordering/consensus/recovery.go", "isFirstStart && len(repairPeers) == 0", "len(repairPeers) == 0",
		"ordering/consensus", "TestOldImagesFormNoMajority", `became the leader`,
	},
	{
		"trust_configuration_of_old_image",
		"node/voter.go", "DescribeMapWait: n.discovery.DescribeWait,", "",
		"testing/healtest", "TestImageFromBeforeGrowthRejoins/^partitioned$", `served the stale version`,
	},
	{
		"omit_restart_mark",
		"ordering/consensus/recovery.go", "r.restartTerm = term", "r.restartTerm = 0",
		"testing/healtest", "TestUndetectedOldImagesStopAtFirstContact", `expected a divergence`,
	},
	{
		"vote_at_once_after_suspend",
		"ordering/consensus/node.go", "n.detectSuspend()", "",
		"ordering/consensus", "TestRevertToMachineSnapshotFormsNoMajority", `became the leader`,
	},
	{
		"extend_lease_by_suspend",
		"base/clock/clock.go", "time.Duration(i.wallNanoseconds-earlier.wallNanoseconds)", "0",
		"testing/healtest", "TestSuspendEndsTheConfirmationOfVersions", `outlasted its lease`,
	},
	{
		"vote_below_recovery_floor",
		"ordering/consensus/recovery.go", " && !candidatePosition.IsBefore(r.floor)", "",
		"ordering/consensus", "TestOldImageVotesOnlyForLogAtFloor", `became the leader`,
	},
	{
		"campaign_without_pre_vote",
		"ordering/consensus/node.go", "PreVote: true", "PreVote: false",
		"ordering/consensus", "TestPartialLinkFailuresCauseFewElections", `elections at first`,
	},
	{
		"collect_pinned_chunk",
		"data/shard/export.go", "for _, entry := range entries {\n\t\t\tif !entry.Exists()",
		"for index, entry := range entries {\nif index > 0 && entry.Key == entries[index-1].Key {\ncontinue\n}\nif !entry.Exists()",
		"testing/disktest", "TestCollectionKeepsPinnedChunks", `the pinned body of .* is lost`,
	},
	{
		"collect_retained_chunk",
		"data/shard/export.go", "visitPage(values))", "visitPage(values[:0]))",
		"testing/retentiontest", "TestTreeReturnsAfterEveryNodeWasReplaced", `read the body of key`,
	},
	{
		"sweep_held_chunks",
		"data/collector/hold.go", "if hold.Version < version {", "if false {",
		"testing/disktest", "TestHoldKeepsOnlyEarlierChunksAndNoVersion", `chunks were swept`,
	},
	{
		"ignore_hold_created_during_scan",
		"data/collector/hold.go", "return getHoldBound(marks, c.marks.Version), nil", "return getHoldBound(c.marks, marks.Version), nil",
		"data/collector", "TestSweepRespectsAHoldThatBeganDuringItsScan", `expected 9`,
	},
	{
		"renew_ended_hold",
		"ordering/certifier/pin.go", "command.GetIsHoldRenewal() || ", "",
		"testing/disktest", "TestExpiredHoldStaysEnded", `expected snapshot_too_old`,
	},
	{
		"confirm_purge_beside_hold",
		"data/collector/barrier.go", " && result.holdBound == 0", "",
		"data/collector", "TestBarrier", `hold during the sweep`,
	},
	{
		"accept_reference_of_another_hold",
		"gateway/hold.go", "computeSeal(key, 0, hold.Id, identity[:], encodedRef)", "computeSeal(key, 0, identity[:0], nil, encodedRef)",
		"tools/backup", "TestReferenceIsValidOnlyForItsHoldAndToken", `expected invalid_argument`,
	},
	{
		"publish_backup_after_its_hold",
		"tools/backup/writer.go", "return w.bodies.hold.Confirm(ctx)", "return nil",
		"tools/backup", "TestBackupWhoseHoldEndsPrunesNothing", `error is <nil>`,
	},
	{
		"overwrite_before_verifying_bodies",
		"tools/backup/restore.go", "r.IsRemote() && !isDestructive,", "r.IsRemote(),",
		"tools/backup", "TestRemoteRestore/damaged_body", `before it had verified`,
	},
	{
		"collect_leased_chunk",
		"data/collector/cycle.go", "LeaseFloor: topology.GetSweepFloor(c.marks), Tasks:", "LeaseFloor: topology.GetSweepFloor(c.marks) + 60, Tasks:",
		"testing/disktest", "TestCollectionDuringUpload", `no successful (final )?read`,
	},
	{
		"delete_replica_without_nine_fragments",
		"data/blob/conversion.go", "if err := senders.Wait(); err != nil {", "if _ = senders.Wait(); err != nil {",
		"data/blob", "TestReplicaStaysUntilAllNine", `replicas were deleted`,
	},
	{
		"delete_replica_beside_wrong_fragment",
		"data/blob/fragmenthandlers.go", "err != nil || !bytes.Equal(header[:], headers[index]) {", "err != nil || len(header) != len(headers[index]) {",
		"data/blob", "TestConversionReplacesTheFragment", `beside a wrong fragment`,
	},
	{
		"delete_replica_at_old_epoch",
		"data/blob/conversion.go", "epoch != group.Epoch {", "epoch == 0 {",
		"data/blob", "TestNoStubIsStoredAfter", `deleted during a move`,
	},
	{
		"count_stub_of_ended_coding",
		"data/blob/chunkindex.go", "entry.stub.generation <= x.getDecodedCount(entry.groupID)", "false",
		"data/blob", "TestStubOfAnEndedCoding", `neither a reachable replica`,
	},
	{
		"replay_stub_over_replica",
		"data/blob/chunkrecovery.go", "if item.IsStub {", "if false {",
		"data/blob", "TestReplayPrefersAReplica", `neither a reachable replica`,
	},
	{
		"mix_wrong_fragments",
		"data/blob/readfragments.go", "fragments := fragmentsByHeader[reply.header]", "reply.header = received[0].header\nfragments := fragmentsByHeader[reply.header]",
		"data/blob", "TestWrongFragmentsAreNever", `neither a reachable replica|timed out`,
	},
	{
		"drop_fragments_without_handoff",
		"data/blob/fragmenthandoff.go", "if err := f.handOffSet(ctx, group, set); err != nil {", "if err := ctx.Err(); err != nil {",
		"data/blob", "TestFormerHolderKeeps", `while the holder is down`,
	},
	{
		"drop_fragments_of_unknown_coding",
		"data/blob/fragmenthandoff.go", "set.getGeneration() <= group.GetDecodedCount():", "group.GetCoding() == nil:",
		"data/blob", "TestFormerHolderKeeps", `without the end of their coding`,
	},
	{
		"audit_fragments_against_unverified_members",
		"data/blob/fragmentrepair.go", "} else if isVerified {", "} else if isVerified || err == nil {",
		"data/blob", "TestSuccessorIsCopiedOnly", `with unverified members`,
	},
	{
		"audit_ignores_failed_reconstruction",
		"data/blob/fragmentrepair.go", "verifiedIDs) || a.firstErr != nil {", "verifiedIDs) {",
		"data/blob", "TestSuccessorIsCopiedOnly", `with five sources`,
	},
	{
		"store_fragment_after_sweep",
		"data/blob/fragmenthandlers.go", "state.sweepToken.Add(1); return nil", "return nil",
		"data/blob", "TestSweptChunkDoesNotReturn", `returned as a fragment`,
	},
	{
		"report_stubs_as_decoded",
		"data/blob/decoding.go", "if stubCount > decoder.lostCount || decoder.firstErr != nil {", "if stubCount > 1<<40 {",
		"data/blob", "TestStubOfAnEndedCoding", `reported as decoded`,
	},
	{
		"skip_collection_of_stale_stubs",
		"data/blob/lostchunks.go", "h.hasStubWithoutSource.Store(true)", "h.hasStubWithoutSource.Store(false)",
		"testing/codingtest", "TestOldImageWithStubsOfCollectedChunks", `has the copies`,
	},
	{
		"skip_restoring_stubs",
		"data/blob/fragmentrepair.go", "a.restoreStubs(ctx, a.extraBuckets)", "a.restoreStubs(ctx, nil)",
		"testing/codingtest", "TestCodedBodiesSurviveAllMembers", `has the copies`,
	},
	{
		"promote_empty_fragment_successor",
		"cluster/placement/coding.go", "case m.IsUp && hasGroupEpoch(m.Report.Coding.GetCopiedGroups(), set.group.Id, set.group.Coding.Epoch):", "case m.IsUp:",
		"cluster/placement", "TestHolderStaysUntilItsSuccessor", `replaced before any copy`,
	},
	{
		"remove_sixth_fragment_holder",
		"cluster/placement/validation.go", "set.dependsOn(retired, set.isCompleteOn)", "set.dependsOn(retired, (*member).isUp)",
		"cluster/placement", "TestRemovalLeavesSix", `beside 3 incomplete`,
	},
	{
		"erasure_keeps_torn_tail",
		"data/blob/packusage.go", "u.hasTornTail || ", "",
		"data/blob", "TestErasureRemovesTheTornTail", `outlasted the erasure`,
	},
	{
		"trust_spilled_marks",
		"data/collector/markset.go", "checksum != block.checksum {", "checksum == 0 {",
		"data/collector", "TestDamagedSpillFile", `damaged marks were served`,
	},
	{
		"sweep_after_failed_merge",
		"data/blob/sweep.go", `return fmt.Errorf("list the live ids of blob group %d: %w", groupID, err)`, "continue",
		"data/blob", "TestSweepKeepsTheChunksAfterAFailureOfTheLiveIDs", `0 live chunks remain`,
	},
	{
		"sweep_after_incomplete_scan",
		"data/collector/cycle.go", "return errors.Join(err, lastErr)", "_ = errors.Join(err, lastErr)\nreturn nil",
		"testing/disktest", "TestCollectionWithShardUnreachable", `until cycles have failed|were swept while`,
	},
	{
		"trust_stale_index_page",
		"index/paging/file.go", "f.cipher.Open(data[:0], encodeNonce(writeNumber), data, nil)", "data[:byteCount], nil",
		"index/paging", "TestStalePageIsLostForGood", `LossError: false`,
	},
	{
		"overstate_index_coverage",
		"index/builder/follow.go", "if page.Through <= previous.Through {",
		"page.Commits = page.Commits[:min(len(page.Commits), 2)]\nif page.Through <= previous.Through {",
		"testing/faulttest", "TestRandomFaults/^nodes=3,", `search_\w+: line`,
	},
}

// writeOverlay returns the path of an overlay file that plants d.
func (d defect) writeOverlay(t *testing.T) string {
	path, err := filepath.Abs(filepath.Join("..", "..", d.file))
	if err != nil {
		t.Fatal(err)
	}
	source, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	if count := strings.Count(string(source), d.original); count != 1 {
		t.Fatalf("internal/%s contains %q %d times, expected once; adapt this defect to the new code", d.file, d.original, count)
	}
	directory := t.TempDir()
	plantedPath, overlayPath := filepath.Join(directory, "planted.go"), filepath.Join(directory, "overlay.json")
	overlay, err := json.Marshal(map[string]any{"Replace": map[string]string{path: plantedPath}})
	if err == nil {
		err = os.WriteFile(plantedPath, []byte(strings.Replace(string(source), d.original, d.replacement, 1)), 0o600)
	}
	if err == nil {
		err = os.WriteFile(overlayPath, overlay, 0o600)
	}
	if err != nil {
		t.Fatal(err)
	}
	return overlayPath
}

// Without -planted this only checks that each substitution still applies.
func TestPlantedDefectsAreCaught(t *testing.T) {
	for _, d := range defects {
		t.Run(d.name, func(t *testing.T) {
			t.Parallel()
			overlayPath := d.writeOverlay(t)
			if !*isEnabled {
				return
			}
			command := exec.CommandContext(t.Context(), "go", "test", "-overlay", overlayPath, "-vet=off", "-count=1", "-failfast", "-run", d.testPattern, "../../"+d.testPackage)
			// A failing scenario saves its history in the temporary directory.
			command.Env = append(os.Environ(), "TMPDIR="+t.TempDir())
			output, err := command.CombinedOutput()
			if testName, _, _ := strings.Cut(d.testPattern, "/"); err == nil || !strings.Contains(string(output), "--- FAIL: "+testName) {
				t.Fatalf("%s did not fail (error: %v):\n%s", d.testPattern, err, output)
			}
			if !regexp.MustCompile(d.symptom).Match(output) {
				t.Fatalf("%s failed without the symptom %q:\n%s", d.testPattern, d.symptom, output)
			}
		})
	}
}
