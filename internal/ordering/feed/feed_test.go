package feed

import (
	"maps"
	"reflect"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"pgregory.net/rapid"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/cluster/environment/environmenttest"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/ordering/certifier"
	"github.com/palisade-docs/quire/internal/ordering/feed/feedpb"
)

// testLog has one commit per entry: entry i is version i.
type testLog map[uint64][]byte

func (l testLog) ReadEntry(index uint64) ([]byte, error) { return l[index], nil }

func (testLog) GetCommitPosition() (term, index uint64) { return 7, 100 }

func (l testLog) publishCommit(server *Server, version keyspace.Version, keys ...string) {
	aborted := certifier.AppendRecord(nil, &certifier.Record{Snapshot: 1, WriteKeys: []string{"aborted"}})
	committed := certifier.AppendRecord(nil, &certifier.Record{Snapshot: 1, WriteKeys: keys, BundleHash: object.BundleHash{byte(version)}})
	l[version] = certifier.StampEntry(certifier.EntryTime{}, certifier.EncodeRuns(certifier.Run{Ref: object.BatchRef{GroupID: 1, BatchID: version}, Records: [][]byte{aborted, committed}}))
	server.Publish(certifier.Decision{LogIndex: version, FirstVersion: version, Committed: []uint32{1}}, l[version])
}

func TestScanMissesNoCommitInRange(t *testing.T) {
	keyGenerator := rapid.StringMatching(`[ab/]{1,4}`)
	rapid.Check(t, func(t *rapid.T) {
		server, log := NewServer(), testLog{}
		server.Reset(keyspace.InitialVersion)
		ranges := keyspace.NewRangeSet(keyspace.Range{Start: keyGenerator.Draw(t, "start"), End: keyGenerator.Draw(t, "end")})
		var expected []Commit
		for version := keyspace.Version(2); version < 10; version++ {
			keys := slices.Sorted(maps.Keys(rapid.MapOfN(keyGenerator, rapid.Just(true), 0, 4).Draw(t, "keys")))
			log.publishCommit(server, version, keys...)
			if slices.ContainsFunc(keys, ranges.Contains) {
				bundle := object.BundleRef{Batch: object.BatchRef{GroupID: 1, BatchID: version}, Index: 1, Hash: object.BundleHash{byte(version)}}
				expected = append(expected, Commit{Version: version, Bundle: bundle})
			}
		}
		for range rapid.IntRange(0, 8).Draw(t, "evictedCount") {
			server.evictOldest()
		}
		response := &feedpb.FetchResponse{Through: keyspace.InitialVersion}
		if _, err := server.scan(t.Context(), response, ranges, log); err != nil || response.Through != 9 {
			t.Fatalf("scanned through %d with error %v", response.Through, err)
		}
		commits, err := decodeCommits(response.Commits, nil)
		for _, commit := range expected {
			if err != nil || !slices.ContainsFunc(commits, func(actual Commit) bool { return reflect.DeepEqual(actual, commit) }) {
				t.Fatalf("commit %v is missing from %v; error %v", commit, commits, err)
			}
		}
	})
}

func TestFetchFiltersWaitsAndFailsOver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := environmenttest.NewCluster(t, &topologypb.ClusterMap{
			ClusterId: "test", Epoch: 1, Nodes: []*topologypb.Node{{Id: 1, IsVoter: true}, {Id: 2, IsVoter: true}},
		})
		lagging, current, log := NewServer(), NewServer(), testLog{}
		for id, server := range map[uint64]*Server{1: lagging, 2: current} {
			server.Reset(keyspace.InitialVersion)
			server.Serve(cluster.Environments[id].Server, log, func([]object.BundleRef) [][]byte { return [][]byte{[]byte("another bundle")} })
		}
		log.publishCommit(current, 2, "a/x")
		log.publishCommit(current, 3, "z/x")
		client, ranges := NewClient(cluster.Environments[1]), keyspace.NewRangeSet(keyspace.NewPrefixRange("a/"))

		startedAt := time.Now()
		page, err := client.Fetch(t.Context(), ranges, 2, 3, time.Second)
		if err != nil || len(page.Commits) != 0 || page.Through != 3 || time.Since(startedAt) > hedgeDelay {
			t.Fatalf("an awaited version returned %v and %v after %v", page, err, time.Since(startedAt))
		}
		time.AfterFunc(100*time.Millisecond, func() { log.publishCommit(current, 4, "a/y") })
		if page, err = client.Fetch(t.Context(), ranges, 3, 0, time.Second); err != nil || len(page.Commits) != 1 || page.Commits[0].Content != nil || page.Through != 4 {
			t.Fatalf("a long poll returned %v and %v", page, err)
		}
		current.Trim(3)
		if _, err = client.Fetch(t.Context(), ranges, 2, 4, time.Second); !errcode.Has(err, errcode.JournalTruncated) {
			t.Fatalf("a poll below the floor returned %v", err)
		}
	})
}

func FuzzDecodeCommits(f *testing.F) {
	f.Add(appendCommit(nil, Commit{Version: 7}))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if commits, err := decodeCommits(encoded, nil); err == nil && len(commits)*minCommitBytes > len(encoded) {
			t.Fatalf("%d bytes decoded to %d commits", len(encoded), len(commits))
		}
	})
}
