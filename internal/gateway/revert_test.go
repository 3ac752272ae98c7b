package gateway_test

import (
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/data/retention"
	"github.com/palisade-docs/quire/internal/data/retention/retentionpb"
	"github.com/palisade-docs/quire/internal/rpc/api"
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
