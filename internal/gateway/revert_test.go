package gateway_test

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/codec"
	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/release"
	"github.com/palisade-docs/quire/internal/data/retention"
	"github.com/palisade-docs/quire/internal/data/retention/retentionpb"
	"github.com/palisade-docs/quire/internal/node"
	"github.com/palisade-docs/quire/internal/rpc/api"
	"github.com/palisade-docs/quire/internal/testing/knownissue"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

func newRevert(prefix string, past *quirev1.PastSource) *quirev1.Write {
	return &quirev1.Write{Operation: &quirev1.Write_Copy{Copy: &quirev1.Transfer{From: prefix, To: prefix, Recursive: true, Past: past}}}
}

func newErasure(key string, version keyspace.Version) *quirev1.Write {
	return &quirev1.Write{Operation: &quirev1.Write_Delete{Delete: &quirev1.Delete{Key: key, Version: version}}}
}

func (f *fixture) enableVersioning(bucketPrefix string) {
	metadata := retention.FormatRuleMetadata(uint64(time.Hour.Milliseconds()))
	f.commitWrites(&quirev1.Write{Operation: &quirev1.Write_Put{Put: &quirev1.Put{Key: keyspace.VersioningRulePrefix + bucketPrefix, Metadata: metadata}}})
}

func (f *fixture) putNumberedKeys(prefix string, keyCount int, body string) keyspace.Version {
	writes := make([]*quirev1.Write, keyCount)
	for index := range writes {
		writes[index] = newPut(fmt.Sprintf("%s%05d", prefix, index), body)
	}
	return f.commitWrites(writes...)
}

func TestRevertThatIsResentDuringALockReportsItsCounts(t *testing.T) {
	runWithOptions(t, testcluster.Options{NodeCount: 1}, func(f *fixture) {
		request := newRequest(newRevert("t/", &quirev1.PastSource{Version: f.putNumberedKeys("t/", 3, "old")}))
		request.Id = keyspace.FormatGeneratedID(f.putNumberedKeys("t/", 5, "new"), 1, 1)
		f.decideRequest(0, request)
		if _, err := api.TakeTurn.Call(f.Context(), f.peers[0], &quirev1.TakeTurnRequest{Prefixes: []string{"t/"}, HoldMs: 8000}); err != nil {
			f.Fatal(err)
		}
		if result := f.decideRequest(0, request).Revert; result.GetWrittenCount() != 3 || result.GetDeletedCount() != 2 {
			f.Errorf("the resend has the result %v, expected 3 written and 2 deleted objects", result)
		}
	})
}

func TestResentBatchOfARevertSkipsNoKey(t *testing.T) {
	runWithOptions(t, testcluster.Options{NodeCount: 1}, func(f *fixture) {
		// With keys this long, each pass needs several batches. A later pass also reverts the keys that an earlier one
		// has skipped, so the directories sort against the order of the passes, and each batch is checked.
		const keyCount = 3000
		padding := strings.Repeat("k", 900)
		f.putNumberedKeys("t/m/"+padding, keyCount, "m")
		past := &quirev1.PastSource{Version: f.putNumberedKeys("t/z/"+padding, keyCount, "z"), Batched: true}
		f.moveDirectory("t/z/", "t/a/")
		f.putNumberedKeys("t/m/"+padding, keyCount, "")
		var revertedCounts [3]int64 // The created, overwritten and deleted keys.
		var hasResentPartialBatch [3]bool
		for index := 0; index == 0 || len(past.Start) > 0; index++ {
			request := &quirev1.CommitRequest{Id: fmt.Sprint("batch-", index), Writes: []*quirev1.Write{newRevert("t/", past)}}
			result := f.decideRequest(0, request).Revert
			isResent := result.GetWrittenCount()+result.GetDeletedCount() > 0
			if isResent {
				result = f.decideRequest(0, request).Revert
			}
			past.Start = result.GetNextStart()
			revertedCounts = [3]int64{f.getByteCount("t/z/"), f.getByteCount("t/m/"), keyCount - f.getByteCount("t/a/")}
			for pass, count := range revertedCounts {
				if pass > 0 && count > 0 && revertedCounts[pass-1] < keyCount {
					f.Fatalf("after batch %d, the created, overwritten and deleted keys are %v, expected %d in a pass before the next one writes", index, revertedCounts, keyCount)
				} else if isResent && count > 0 && count < keyCount {
					hasResentPartialBatch[pass] = true
				}
			}
		}
		if revertedCounts != [3]int64{keyCount, keyCount, keyCount} {
			f.Fatalf("the created, overwritten and deleted keys are %v, expected %d each", revertedCounts, keyCount)
		} else if hasResentPartialBatch != [3]bool{true, true, true} {
			f.Fatalf("hasResentPartialBatch is %v, expected a resent batch that writes part of the keys in each pass", hasResentPartialBatch)
		}
	})
}

func TestConflictsWithErasuresAndPurgesNameNoHiddenKey(t *testing.T) {
	runWithOptions(t, testcluster.Options{NodeCount: 1}, func(f *fixture) {
		f.enableVersioning("b/")
		first, second := f.putNumberedKeys("b/", 1001, "1"), f.putNumberedKeys("b/", 1001, "2")
		snapshot := f.commitWrites(newPut("b/00000", "3"), newPut("b/01000", "3"))
		requireConflict := func(write *quirev1.Write, expectedKey string) {
			f.Helper()
			response := f.decideRequest(0, &quirev1.CommitRequest{Snapshot: snapshot, Writes: []*quirev1.Write{write}})
			if _, err := protojson.Marshal(response); err != nil || response.Outcome.Reason != "conflict" || response.ConflictKey+string(response.ConflictRange.GetStart()) != expectedKey {
				f.Fatalf("the response is %v (encoding error %v), expected a conflict on key %q", response, err, expectedKey)
			}
		}
		f.commitWrites(newErasure("b/01000", first))
		requireConflict(newErasure("b/01000", second), "b/01000")
		requireConflict(newRevert("b/", &quirev1.PastSource{Version: first}), "b/")
		requireConflict(newRevert("b/", &quirev1.PastSource{Version: second}), "b/01000")
		snapshot = f.commitWrites(newPut("other", ""))
		_, err := f.client.Purge(f.Context(), "b/unwritten/")
		requireErrorIs(f.T, err, nil)
		requireConflict(newRevert("b/", &quirev1.PastSource{Version: second}), "")
	})
}

func TestPageOfVersionsEndsAmongErasedWrites(t *testing.T) {
	runWithOptions(t, testcluster.Options{NodeCount: 1}, func(f *fixture) {
		f.enableVersioning("b/")
		oldest, erasures := f.commitWrites(newPut("b/a", "")), make([]*quirev1.Write, 2100)
		var writers sync.WaitGroup
		for writer := range 100 {
			writers.Go(func() {
				for index := writer; index < len(erasures); index += 100 {
					erasures[index] = newErasure("b/a", f.commitWrites(newPut("b/a", "")))
				}
			})
		}
		writers.Wait()
		newest := f.commitWrites(append(erasures, newPut("b/a", ""))...)
		page, err := api.ListVersions.Call(f.Context(), f.peers[0], &quirev1.ListVersionsRequest{Key: "b/a"})
		if err != nil || len(page.Versions) != 1 || len(page.NextCursors) != 1 {
			f.Fatalf("the first page is %v (error %v), expected one version and a cursor", page, err)
		}
		var versions []quire.Version
		for written, err := range f.client.ListVersions(f.Context(), "b/a") {
			requireErrorIs(f.T, err, nil)
			versions = append(versions, written.Version)
		}
		if len(versions) != 2 || versions[0] != newest || versions[1] != oldest {
			f.Fatalf("the versions are %v, expected %d and %d", versions, newest, oldest)
		}
	})
}

func TestBatchedRevertOfAMoveStaysWithinTheQuota(t *testing.T) {
	runWithOptions(t, testcluster.Options{NodeCount: 1}, func(f *fixture) {
		const keyCount = 10_100
		ctx := f.Context()
		_, err := f.client.SetRetention(ctx, "t/", time.Hour)
		requireErrorIs(f.T, err, nil)
		version := f.putNumberedKeys("t/a/", keyCount, "")
		f.commitWrites(newMove(&quirev1.Transfer{From: "t/a/", To: "t/z/", Recursive: true}))
		setQuota := func(objectCount int64) {
			_, err := f.client.SetQuota(ctx, quire.Quota{Prefix: "t/", MaxObjectCount: &objectCount})
			requireErrorIs(f.T, err, nil)
			time.Sleep(2 * time.Second)
		}
		setQuota(keyCount - 1)
		_, err = f.client.RevertPrefix(ctx, "t/", version, quire.RevertInBatches())
		requireErrorIs(f.T, err, quire.ErrQuotaExceeded)
		setQuota(keyCount)
		_, err = f.client.RevertPrefix(ctx, "t/", version, quire.RevertInBatches())
		requireErrorIs(f.T, err, nil)
		f.commitWrites(newMove(&quirev1.Transfer{From: "t/a/", To: "t/z/", Recursive: true}))
		result, err := f.client.RevertPrefix(ctx, "t/", version, quire.RevertInBatches())
		if err != nil || result.ObjectCount != keyCount || result.WrittenCount != keyCount || result.DeletedCount != keyCount {
			f.Fatalf("the result is %+v (error %v), expected %d objects, writes and deletes", result, err, keyCount)
		}
	})
}

func TestBatchedRevertWithoutARetentionUndoesWholeMoves(t *testing.T) {
	runWithOptions(t, testcluster.Options{NodeCount: 1}, func(f *fixture) {
		const keyCount = 10_100
		ctx := f.Context()
		version := f.putNumberedKeys("t/a/", keyCount, "")
		f.commitWrites(newMove(&quirev1.Transfer{From: "t/a/", To: "t/" + strings.Repeat("z", 500) + "/", Recursive: true}))
		revertUnderQuota := func(objectCount int64) (quire.RevertResult, error) {
			_, err := f.client.SetQuota(ctx, quire.Quota{Prefix: "t/a/", MaxObjectCount: &objectCount})
			requireErrorIs(f.T, err, nil)
			time.Sleep(2 * time.Second)
			return f.client.RevertPrefix(ctx, "t/", version, quire.RevertInBatches())
		}
		_, err := f.client.SetQuota(ctx, quire.Quota{Prefix: "t/", MaxObjectCount: new(int64(keyCount))})
		requireErrorIs(f.T, err, nil)
		_, err = revertUnderQuota(keyCount / 2)
		requireErrorIs(f.T, err, quire.ErrQuotaExceeded)
		if usage, err := f.client.GetUsage(ctx, "t/", 0); err != nil || usage.ObjectCount != keyCount {
			f.Fatalf("after the refused batch, the usage is %+v (error %v), expected %d objects", usage, err, keyCount)
		}
		if result, err := revertUnderQuota(keyCount); err != nil || result.ObjectCount != keyCount || result.WrittenCount != result.DeletedCount {
			f.Fatalf("the result is %+v (error %v), expected %d objects, and a delete for each write", result, err, keyCount)
		}
	})
}

// revertInBatches reverts "t/", and calls checkBatch after each batch.
func (f *fixture) revertInBatches(version keyspace.Version, checkBatch func()) {
	for past := (&quirev1.PastSource{Version: version, Batched: true}); ; {
		response, err := api.Commit.Call(f.Context(), f.peers[0], &quirev1.CommitRequest{Writes: []*quirev1.Write{newRevert("t/", past)}})
		requireErrorIs(f.T, err, nil)
		checkBatch()
		if past.Start = response.Revert.GetNextStart(); len(past.Start) == 0 {
			return
		}
	}
}

func (f *fixture) getByteCount(prefix string) int64 {
	usage, err := f.client.GetUsage(f.Context(), prefix, 0)
	requireErrorIs(f.T, err, nil)
	return usage.Bytes
}

func (f *fixture) moveDirectory(from, to string) {
	f.commitWrites(newMove(&quirev1.Transfer{From: from, To: to, Recursive: true}))
}

func TestStoppedRevertLosesNoMovedObject(t *testing.T) {
	for _, name := range []string{"move", "edited move", "move under a retention"} {
		t.Run(name, func(t *testing.T) {
			runWithOptions(t, testcluster.Options{NodeCount: 1}, func(f *fixture) {
				const keyCount = 10_100
				if name == "move under a retention" {
					_, err := f.client.SetRetention(f.Context(), "t/", time.Hour)
					requireErrorIs(f.T, err, nil)
				}
				version := f.putNumberedKeys("t/z/", keyCount, "z")
				if f.moveDirectory("t/z/", "t/a/"); name == "edited move" {
					f.putNumberedKeys("t/a/", keyCount, "e")
				}
				f.revertInBatches(version, func() {
					if movedCount, restoredCount := f.getByteCount("t/a/"), f.getByteCount("t/z/"); movedCount < keyCount && restoredCount < keyCount {
						f.Fatalf("after a batch, %d objects have their new key and %d their old one, expected %d in one directory", movedCount, restoredCount, keyCount)
					}
				})
				if movedCount, restoredCount := f.getByteCount("t/a/"), f.getByteCount("t/z/"); movedCount != 0 || restoredCount != keyCount {
					f.Fatalf("%d objects have their new key and %d their old one, expected 0 and %d", movedCount, restoredCount, keyCount)
				}
			})
		})
	}
}

// revertGrowthAndMove reverts 10-byte objects in t/c/ that were emptied, and 10-byte objects that were moved from t/r/ to
// t/o/ and then given movedBody. The old state fits the quota. No batch may leave fewer than keyCount of the moved objects.
func revertGrowthAndMove(t *testing.T, overwrittenCount int, movedBody string) {
	runWithOptions(t, testcluster.Options{NodeCount: 1}, func(f *fixture) {
		const keyCount, bodyBytes = 10_100, 10
		f.putNumberedKeys("t/c/", overwrittenCount, "old text c")
		version, expectedBytes := f.putNumberedKeys("t/r/", keyCount, "old text r"), f.getByteCount("t/")
		f.putNumberedKeys("t/c/", overwrittenCount, "")
		f.moveDirectory("t/r/", "t/o/")
		f.putNumberedKeys("t/o/", keyCount, movedBody)
		_, err := f.client.SetQuota(f.Context(), quire.Quota{Prefix: "t/", MaxBytes: &expectedBytes})
		requireErrorIs(f.T, err, nil)
		time.Sleep(2 * time.Second)
		f.revertInBatches(version, func() {
			if movedCount := (f.getByteCount("t/o/") + f.getByteCount("t/r/")) / bodyBytes; movedCount < keyCount {
				f.Fatalf("after a batch, %d moved objects have a key, expected %d", movedCount, keyCount)
			}
		})
		if byteCount, movedBytes := f.getByteCount("t/"), f.getByteCount("t/o/"); byteCount != expectedBytes || movedBytes != 0 {
			f.Fatalf("t/ has %d bytes and t/o/ has %d, expected %d and 0", byteCount, movedBytes, expectedBytes)
		}
	})
}

func TestBatchedRevertDeletesItsDuplicatesAtTheQuota(t *testing.T) {
	t.Run("refusal in the creating pass", func(t *testing.T) { revertGrowthAndMove(t, 10_050, "old text r") })
	t.Run("refusal in the overwriting pass", func(t *testing.T) { revertGrowthAndMove(t, 10_200, "old text r") })
}

func TestKnownIssueBatchedRevertFillsTheQuotaWithEditedMoves(t *testing.T) {
	knownissue.ExpectFailure(t, "quota_exceeded")
	revertGrowthAndMove(t, 10_200, "new text r")
}

func TestBatchedRevertSearchesDistantKeysOnlyAfterASecondRefusal(t *testing.T) {
	runWithOptions(t, testcluster.Options{NodeCount: 1}, func(f *fixture) {
		const keyCount, unchangedCount, spareBytes = 10_100, 250_000, 9000
		for index := 0; index < unchangedCount; index += 50_000 {
			f.putNumberedKeys(fmt.Sprint("t/b", index, "/"), 50_000, "")
		}
		version := f.putNumberedKeys("t/a/", keyCount, "a")
		f.moveDirectory("t/a/", "t/z/")
		_, err := f.client.SetQuota(f.Context(), quire.Quota{Prefix: "t/", MaxBytes: new(int64(keyCount + spareBytes))})
		requireErrorIs(f.T, err, nil)
		time.Sleep(2 * time.Second)
		var maxByteCount int64
		f.revertInBatches(version, func() {
			byteCount := f.getByteCount("t/")
			if maxByteCount = max(maxByteCount, byteCount); byteCount < keyCount {
				f.Fatalf("after a batch, %d objects have a key, expected %d", byteCount, keyCount)
			}
		})
		if maxByteCount == keyCount {
			f.Fatalf("the usage never exceeded %d bytes, expected duplicates from batches whose search ends before t/z/", keyCount)
		} else if movedCount, restoredCount := f.getByteCount("t/z/"), f.getByteCount("t/a/"); movedCount != 0 || restoredCount != keyCount {
			f.Fatalf("%d objects have their new key and %d their old one, expected 0 and %d", movedCount, restoredCount, keyCount)
		}
	})
}

func runBeforeClusterVersion6(t *testing.T, body func(*fixture)) {
	runWithOptions(t, testcluster.Options{NodeCount: 1, ConfigureNode: func(_ int, config *node.Config) {
		config.Support = release.Support{Release: "0.5.0", Min: release.BaseClusterVersion, Max: release.ClusterVersion6 - 1}
	}}, body)
}

// A node whose map predates the finalization can receive the cursor of another node.
func TestResentBatchOfARevertKeepsItsPassOnAStaleMap(t *testing.T) {
	runBeforeClusterVersion6(t, func(f *fixture) {
		const cursorMarker, creatingPass = 0xff, 4
		start := append(codec.AppendBytes([]byte{cursorMarker, creatingPass}, ""), 'm')
		past := &quirev1.PastSource{Version: f.putNumberedKeys("t/z/", 1, "z"), Batched: true, Start: start}
		f.moveDirectory("t/z/", "t/a/")
		request := &quirev1.CommitRequest{Id: "batch", Writes: []*quirev1.Write{newRevert("t/", past)}}
		f.decideRequest(0, request)
		if nextStart := f.decideRequest(0, request).Revert.GetNextStart(); !bytes.Equal(nextStart, start) {
			f.Fatalf("next_start of the resent batch is %q, expected %q", nextStart, start)
		}
	})
}

func TestKnownIssueStoppedRevertBeforeFinalizationLosesMovedObjects(t *testing.T) {
	knownissue.ExpectFailure(t, "objects have a key")
	runBeforeClusterVersion6(t, func(f *fixture) {
		const keyCount = 10_100
		version := f.putNumberedKeys("t/z/", keyCount, "z")
		f.moveDirectory("t/z/", "t/a/")
		f.revertInBatches(version, func() {
			if objectCount := f.getByteCount("t/"); objectCount < keyCount {
				f.Fatalf("after a batch, %d objects have a key, expected %d", objectCount, keyCount)
			}
		})
	})
}

func TestKnownIssueStoppedRevertLosesSwappedAndEditedObjects(t *testing.T) {
	knownissue.ExpectFailure(t, "have neither their edited nor their old body")
	runWithOptions(t, testcluster.Options{NodeCount: 1}, func(f *fixture) {
		const keyCount = 40_000
		f.putNumberedKeys("t/c/", keyCount, "")
		version := f.putNumberedKeys("t/d/", keyCount, "d")
		f.moveDirectory("t/c/", "t/a/")
		f.moveDirectory("t/d/", "t/c/")
		f.putNumberedKeys("t/c/", keyCount, "e")
		f.putNumberedKeys("t/d/", keyCount, "")
		// Only the objects that came from t/d/ have bytes.
		f.revertInBatches(version, func() {
			if lostCount := keyCount - f.getByteCount("t/"); lostCount > 0 {
				f.Fatalf("after a batch, %d objects have neither their edited nor their old body", lostCount)
			}
		})
	})
}

// revertSwap swaps two directories, and requires that each batch of their revert keeps all bytes.
func revertSwap(t *testing.T, keyCount, unchangedCount int) {
	runWithOptions(t, testcluster.Options{NodeCount: 1}, func(f *fixture) {
		for index := 0; index < unchangedCount; index += 50_000 {
			f.putNumberedKeys(fmt.Sprint("t/b", index, "/"), 50_000, "")
		}
		f.putNumberedKeys("t/a/", keyCount, "a")
		version, expectedBytes := f.putNumberedKeys("t/z/", keyCount, "zzz"), f.getByteCount("t/")
		f.moveDirectory("t/a/", "t/m/")
		f.moveDirectory("t/z/", "t/a/")
		f.moveDirectory("t/m/", "t/z/")
		f.revertInBatches(version, func() {
			if byteCount := f.getByteCount("t/"); byteCount != expectedBytes {
				f.Fatalf("after a batch, the objects have %d bytes, expected %d", byteCount, expectedBytes)
			}
		})
		if byteCount := f.getByteCount("t/z/"); byteCount != int64(keyCount*len("zzz")) {
			f.Fatalf("t/z/ has %d bytes, expected those of its %d objects", byteCount, keyCount)
		}
	})
}

func TestStoppedRevertLosesNoSwappedObject(t *testing.T) { revertSwap(t, 30_000, 0) }

func TestKnownIssueStoppedRevertLosesDistantSwappedObjects(t *testing.T) {
	knownissue.ExpectFailure(t, "after a batch, the objects have")
	revertSwap(t, 1, maxSearchedKeyCount)
}

func TestKnownIssueStoppedRevertAtTheQuotaLosesEditedMoves(t *testing.T) {
	knownissue.ExpectFailure(t, "objects have a key")
	runWithOptions(t, testcluster.Options{NodeCount: 1}, func(f *fixture) {
		const keyCount = 10_100
		version := f.putNumberedKeys("t/z/", keyCount, "z")
		f.moveDirectory("t/z/", "t/a/")
		f.putNumberedKeys("t/a/", keyCount, "e")
		_, err := f.client.SetQuota(f.Context(), quire.Quota{Prefix: "t/", MaxObjectCount: new(int64(keyCount))})
		requireErrorIs(f.T, err, nil)
		time.Sleep(2 * time.Second)
		f.revertInBatches(version, func() {
			if objectCount := f.getByteCount("t/"); objectCount < keyCount {
				f.Fatalf("after a batch, %d objects have a key, expected %d", objectCount, keyCount)
			}
		})
	})
}

// requireRevertRefusedWithoutEffect takes a prefix t/ whose directory t/a/ is empty, and had more objects at version than one batch writes.
func (f *fixture) requireRevertRefusedWithoutEffect(version keyspace.Version) {
	_, err := f.client.RevertPrefix(f.Context(), "t/", version, quire.RevertInBatches())
	requireErrorIs(f.T, err, quire.ErrSnapshotTooOld)
	if objectCount := f.getByteCount("t/a/"); objectCount > 0 {
		f.Fatalf("the refused revert has written %d objects, expected none", objectCount)
	}
}

func TestBatchedRevertAroundAPurgeOnOtherNodesHasNoEffect(t *testing.T) {
	runWithOptions(t, testcluster.Options{NodeCount: 4, Init: quire.InitOptions{FaultTolerance: new(0), MaxShardBytes: 256 << 10}}, func(f *fixture) {
		f.enableVersioning("t/")
		f.putNumberedKeys("t/a/", 10_100, "a")
		f.putNumberedKeys("t/m/", 20_000, "m")
		version := f.putNumberedKeys("t/z/", 1, "z")
		time.Sleep(time.Minute)
		_, err := f.client.DeletePrefix(f.Context(), "t/a/")
		requireErrorIs(f.T, err, nil)
		f.putNumberedKeys("t/z/", 1, "")
		_, err = f.client.Purge(f.Context(), "t/z/")
		requireErrorIs(f.T, err, nil)
		f.requireRevertRefusedWithoutEffect(version)
	})
}

func TestKnownIssueBatchedRevertCommitsBatchesBeforeAnErasedObject(t *testing.T) {
	knownissue.ExpectFailure(t, "the refused revert has written")
	runWithOptions(t, testcluster.Options{NodeCount: 1}, func(f *fixture) {
		f.enableVersioning("t/")
		f.putNumberedKeys("t/a/", 25_000, "a")
		version := f.commitWrites(newPut("t/z", "erased"))
		_, err := f.client.DeletePrefix(f.Context(), "t/a/")
		requireErrorIs(f.T, err, nil)
		f.commitWrites(newPut("t/z", "current"))
		f.commitWrites(newErasure("t/z", version))
		f.requireRevertRefusedWithoutEffect(version)
	})
}

// No sweep has erased the expired row of t/z, so the version is still above that of the horizon.
func TestKnownIssueBatchedRevertCommitsBatchesBeforeAnExpiredWrite(t *testing.T) {
	knownissue.ExpectFailure(t, "the refused revert has written")
	runWithOptions(t, testcluster.Options{NodeCount: 1, Init: quire.InitOptions{ConflictWindow: 10 * time.Second, ReadWindow: 10 * time.Second}}, func(f *fixture) {
		_, err := f.client.SetRetention(f.Context(), "t/", 20*time.Second)
		requireErrorIs(f.T, err, nil)
		f.putNumberedKeys("t/a/", 25_000, "a")
		version := f.commitWrites(newPut("t/z", "expired"))
		f.commitWrites(newPut("t/z", "current"))
		time.Sleep(25 * time.Second)
		_, err = f.client.DeletePrefix(f.Context(), "t/a/")
		requireErrorIs(f.T, err, nil)
		f.requireRevertRefusedWithoutEffect(version)
	})
}

// maxSearchedKeyCount is the keys of one batch, and those that it searches after them.
const maxSearchedKeyCount = 350_000

func TestBatchedRevertUndoesAPermutationOfKeys(t *testing.T) {
	runWithOptions(t, testcluster.Options{NodeCount: 1}, func(f *fixture) {
		const keyCount = 12_007 // With a prime, each factor is a permutation that moves all bodies but the first.
		putBodies := func(factor int) keyspace.Version {
			writes := make([]*quirev1.Write, keyCount)
			for index := range writes {
				writes[index] = newPut(fmt.Sprintf("t/%05d%s", index, strings.Repeat("k", 400)), fmt.Sprint(index*factor%keyCount))
			}
			f.commitWrites(writes[:keyCount/2]...)
			return f.commitWrites(writes[keyCount/2:]...)
		}
		version := putBodies(1)
		putBodies(7919)
		if result, err := f.client.RevertPrefix(f.Context(), "t/", version, quire.RevertInBatches()); err != nil || result.ObjectCount != keyCount || result.WrittenCount < keyCount-1 {
			f.Fatalf("the result is %+v (error %v), expected %d objects and a write for each move", result, err, keyCount)
		}
	})
}

func TestImportOfNestedRetentionsFromALogNeedsACurrentClient(t *testing.T) {
	runWithOptions(t, testcluster.Options{NodeCount: 1}, func(f *fixture) {
		f.commitWrites(newPut(keyspace.HistoryImportKey, ""))
		importRules := func(updateTimeMs uint64, isCurrent bool) error {
			page, err := (&retentionpb.Archive{Rules: []*retentionpb.Rule{{Prefix: "a/", DurationMs: 1}, {Prefix: "a/b/", UpdateTimeMs: updateTimeMs}}}).MarshalVT()
			requireErrorIs(f.T, err, nil)
			_, err = api.ImportHistory.Call(f.Context(), f.peers[0], &quirev1.ImportHistoryRequest{Page: page, ReplaysInheritance: isCurrent})
			return err
		}
		f.expectCode(importRules(1, false), errcode.PreconditionFailed, "nested retentions")
		requireErrorIs(f.T, errors.Join(importRules(0, false), importRules(1, true)), nil)
	})
}

func TestImportConflictsWithAWriteOfItsSource(t *testing.T) {
	runWithOptions(t, testcluster.Options{NodeCount: 3}, func(f *fixture) {
		f.commitWrites(newPut(keyspace.HistoryImportKey, ""), newPut("key", ""))
		page, err := (&retentionpb.Archive{Rows: []*retentionpb.ArchivedRow{{Key: "key", Version: 1, SourceKey: "source"}}}).MarshalVT()
		requireErrorIs(f.T, err, nil)
		leader := f.cluster.FindLeader()
		follower, client := (leader+1)%3, f.cluster.Connect(leader)
		f.cluster.Network.SetSendDelay(f.cluster.GetAddress(follower), 50*time.Millisecond)
		measureImport := func() time.Duration {
			startTime := time.Now()
			_, err := api.ImportHistory.Call(f.Context(), f.peers[follower], &quirev1.ImportHistoryRequest{Page: page})
			requireErrorIs(f.T, err, nil)
			return time.Since(startTime)
		}
		// The first call opens connections.
		measureImport()
		undisturbed, slowest := measureImport(), time.Duration(0)
		for delay := time.Duration(0); delay < undisturbed; delay += 20 * time.Millisecond {
			time.AfterFunc(delay, func() { _, _ = client.Put(f.Context(), "source", nil) })
			slowest = max(slowest, measureImport())
		}
		if slowest < undisturbed*3/2 {
			f.Errorf("the slowest import took %v of simulated time, and the first %v; expected a repetition", slowest, undisturbed)
		}
	})
}

func TestKnownIssueBatchedRevertOfEditedMovesStopsAtTheQuota(t *testing.T) {
	knownissue.ExpectFailure(t, "quota_exceeded")
	runWithOptions(t, testcluster.Options{NodeCount: 1}, func(f *fixture) {
		const keyCount = 10_100
		version := f.putNumberedKeys("t/a/", keyCount, "")
		f.commitWrites(newMove(&quirev1.Transfer{From: "t/a/", To: "t/z/", Recursive: true}))
		f.putNumberedKeys("t/z/", keyCount, "edited")
		_, err := f.client.SetQuota(f.Context(), quire.Quota{Prefix: "t/", MaxObjectCount: new(int64(keyCount))})
		requireErrorIs(f.T, err, nil)
		time.Sleep(2 * time.Second)
		_, err = f.client.RevertPrefix(f.Context(), "t/", version, quire.RevertInBatches())
		requireErrorIs(f.T, err, nil)
	})
}
