package gateway_test

import (
	"context"
	"fmt"
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/rpc/api"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// longName makes 3,000 keys exceed the bytes of one batch.
var longName = strings.Repeat("k", 900)

// newBatchRequest copies t/ at version to copy/.
func newBatchRequest(version keyspace.Version, start []byte) *quirev1.CommitRequest {
	write := newRevert("t/", &quirev1.PastSource{Version: version, Batched: true, Start: start})
	write.GetCopy().To = "copy/"
	return newRequest(write)
}

// listDigests returns the digest of each object under prefix, by its key without prefix.
func (f *fixture) listDigests(prefix string) map[string]string {
	digests := map[string]string{}
	for start := prefix; start != ""; {
		listing, err := f.client.List(f.Context(), prefix, quire.Recursive(), quire.StartingAt(start), quire.WithLimit(10_000))
		requireErrorIs(f.T, err, nil)
		for _, entry := range listing.Entries {
			digests[entry.Key[len(prefix):]] = fmt.Sprint(entry.SHA256)
		}
		start = listing.NextStart
	}
	return digests
}

// requireDigests compares the union of the objects under prefixes with expected.
func (f *fixture) requireDigests(expected map[string]string, prefixes ...string) {
	f.Helper()
	actual := map[string]string{}
	for _, prefix := range prefixes {
		maps.Copy(actual, f.listDigests(prefix))
	}
	if !maps.Equal(actual, expected) {
		f.Fatalf("the %d objects under %q differ from the %d expected ones", len(actual), prefixes, len(expected))
	}
}

func TestBatchedRevertThatCanReplaceAnObjectIsRefused(t *testing.T) {
	runWithOptions(t, testcluster.Options{NodeCount: 1}, func(f *fixture) {
		version := f.putNumberedKeys("t/", 2, "old")
		f.putNumberedKeys("t/", 3, "new")
		current := f.listDigests("t/")
		for name, transfer := range map[string]*quirev1.Transfer{
			"in place":           {From: "t/", To: "t/", Past: &quirev1.PastSource{Batched: true}},
			"with a start":       {From: "t/", To: "t/", Past: &quirev1.PastSource{Start: []byte("00001")}},
			"in a pass of 0.6.0": {From: "t/", To: "t/", Past: &quirev1.PastSource{Batched: true, Start: []byte("\xff\x05\x00")}},
			"into its source":    {From: "t/", To: "t/copy/", Past: &quirev1.PastSource{Batched: true}},
			"with overwrite":     {From: "t/", To: "u/", Overwrite: true, Past: &quirev1.PastSource{Batched: true}},
		} {
			transfer.Recursive, transfer.Past.Version = true, version
			_, err := api.Commit.Call(f.Context(), f.peers[0], newRequest(&quirev1.Write{Operation: &quirev1.Write_Copy{Copy: transfer}}))
			if !errcode.Has(err, errcode.InvalidArgument) || !strings.Contains(err.Error(), api.LargeRevertSteps) {
				f.Errorf("the revert %s returned %v, expected invalid_argument with the safe steps", name, err)
			}
		}
		f.requireDigests(current, "t/")

		// A node of release 0.6.0 would accept the request, so the client must not send it.
		f.cluster.Kill(0)
		_, err := f.client.RevertPrefix(f.Context(), "t/", version, quire.RevertInBatches())
		requireErrorIs(f.T, err, quire.ErrInvalidArgument)
		_, err = f.client.RevertPrefix(f.Context(), "t/", version, quire.RevertInto("t/copy/"), quire.RevertInBatches())
		requireErrorIs(f.T, err, quire.ErrInvalidArgument)
	})
}

// The directories are swapped and edited, which no order of batches in place could undo safely.
func TestInterruptedStepsOfALargeRevertLoseNoObject(t *testing.T) {
	options := testcluster.Options{NodeCount: 1, Init: quire.InitOptions{ConflictWindow: 10 * time.Second, ReadWindow: 10 * time.Second}}
	runWithOptions(t, options, func(f *fixture) {
		const keyCount = 1500
		f.putNumberedKeys("t/c/"+longName, keyCount, "c")
		version := f.putNumberedKeys("t/d/"+longName, keyCount, "d")
		old := f.listDigests("t/")
		f.commitWrites(newMove(&quirev1.Transfer{From: "t/c/", To: "t/a/", Recursive: true}))
		f.putNumberedKeys("t/c/"+longName, keyCount, "d, edited")
		f.putNumberedKeys("t/d/"+longName, keyCount, "c, edited")
		current := f.listDigests("t/")
		copyOldState := func() error {
			_, err := f.client.RevertPrefix(f.Context(), "t/", version, quire.RevertInto("copy/"), quire.RevertInBatches())
			return err
		}
		setQuota := func(objectCount int64) {
			_, err := f.client.SetQuota(f.Context(), quire.Quota{Prefix: "copy/", MaxObjectCount: &objectCount})
			requireErrorIs(f.T, err, nil)
			time.Sleep(2 * time.Second)
		}
		setQuota(2*keyCount - 1)
		requireErrorIs(f.T, copyOldState(), quire.ErrQuotaExceeded)
		if copiedCount := len(f.listDigests("copy/")); copiedCount == 0 {
			f.Fatal("the quota refused the first batch, expected a later one")
		}
		f.requireDigests(current, "t/")
		setQuota(2 * keyCount)
		requireErrorIs(f.T, copyOldState(), nil)
		f.requireDigests(current, "t/")

		time.Sleep(10 * time.Minute)
		requireErrorIs(f.T, copyOldState(), quire.ErrSnapshotTooOld)
		// repeatStep cancels runStep after each batch, and restarts the node, until runStep succeeds.
		repeatStep := func(runStep func(context.Context, func(quire.TreeResult)) (quire.TreeResult, error), prefixes ...string) {
			for interruptionCount := 0; ; interruptionCount++ {
				ctx, cancel := context.WithCancel(f.Context())
				_, err := runStep(ctx, func(quire.TreeResult) { cancel() })
				cancel()
				f.cluster.CutPower(0)
				f.cluster.Restart(0)
				f.cluster.WaitUntilHealthy(time.Minute)
				if f.requireDigests(old, prefixes...); err == nil && interruptionCount > 0 {
					return
				} else if err == nil || interruptionCount > 10 {
					f.Fatalf("the step returned %v after %d interruptions, expected success after 1 to 10", err, interruptionCount)
				}
			}
		}
		repeatStep(func(ctx context.Context, onProgress func(quire.TreeResult)) (quire.TreeResult, error) {
			return f.client.DeletePrefixInBatches(ctx, "t/", onProgress)
		}, "copy/")
		repeatStep(func(ctx context.Context, onProgress func(quire.TreeResult)) (quire.TreeResult, error) {
			return f.client.MovePrefixInBatches(ctx, "copy/", "t/", onProgress)
		}, "copy/", "t/")
		f.requireDigests(old, "t/")
		f.requireDigests(nil, "copy/")
	})
}

func TestResentBatchOfARevertSkipsNoKey(t *testing.T) {
	runWithOptions(t, testcluster.Options{NodeCount: 1}, func(f *fixture) {
		f.putNumberedKeys("t/a/"+longName, 3000, "a")
		version, resentCount := f.putNumberedKeys("t/b/"+longName, 3000, "b"), 0
		for index, start := 0, []byte(nil); index == 0 || len(start) > 0; index++ {
			request := newBatchRequest(version, start)
			request.Id = fmt.Sprint("batch-", index)
			result := f.decideRequest(0, request).Revert
			if result.GetWrittenCount() > 0 && resentCount < 2 {
				result, resentCount = f.decideRequest(0, request).Revert, resentCount+1
			}
			start = result.GetNextStart()
		}
		if f.requireDigests(f.listDigests("t/"), "copy/"); resentCount != 2 {
			f.Fatalf("%d batches were resent, expected the first and a later one", resentCount)
		}
	})
}

func TestBatchedRevertAroundAPurgeOnOtherNodesHasNoEffect(t *testing.T) {
	runWithOptions(t, testcluster.Options{NodeCount: 4, Init: quire.InitOptions{FaultTolerance: new(0), MaxShardBytes: 256 << 10}}, func(f *fixture) {
		f.enableVersioning("t/")
		f.putNumberedKeys("t/a/", 10_100, "a")
		f.putNumberedKeys("t/m/", 20_000, "m")
		version := f.putNumberedKeys("t/z/", 1, "z")
		time.Sleep(time.Minute)
		f.putNumberedKeys("t/z/", 1, "")
		_, err := f.client.Purge(f.Context(), "t/z/")
		requireErrorIs(f.T, err, nil)
		_, err = f.client.RevertPrefix(f.Context(), "t/", version, quire.RevertInto("copy/"), quire.RevertInBatches())
		requireErrorIs(f.T, err, quire.ErrSnapshotTooOld)
		f.requireDigests(nil, "copy/")
	})
}

func TestBatchedRevertThatReachesAnErasedObjectLeavesItsSourceUnchanged(t *testing.T) {
	runWithOptions(t, testcluster.Options{NodeCount: 1}, func(f *fixture) {
		f.enableVersioning("t/")
		f.putNumberedKeys("t/a/"+longName, 3000, "old")
		version := f.commitWrites(newPut("t/z", "erased"))
		f.putNumberedKeys("t/a/"+longName, 3000, "new")
		f.commitWrites(newPut("t/z", "current"))
		f.commitWrites(newErasure("t/z", version))
		current := f.listDigests("t/")
		_, err := f.client.RevertPrefix(f.Context(), "t/", version, quire.RevertInto("copy/"), quire.RevertInBatches())
		requireErrorIs(f.T, err, quire.ErrSnapshotTooOld)
		f.requireDigests(current, "t/")
	})
}
