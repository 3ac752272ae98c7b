package feed

import (
	"maps"
	"reflect"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/ordering/certifier"
	"github.com/palisade-docs/quire/internal/ordering/feed/feedpb"
)

// testLog has one commit per entry: entry i is version i.
type testLog map[uint64][]byte

func (l testLog) ReadEntry(index uint64) ([]byte, error) { return l[index], nil }

func (testLog) GetCommitPosition() (term, index uint64) { return 7, 100 }

func (l testLog) publishCommit(server *Server, version keyspace.Version, keys ...string) {
	l.publishBundle(server, version, object.BundleHash{byte(version)}, keys)
}

func (l testLog) publishBundle(server *Server, version keyspace.Version, hash object.BundleHash, keys []string) {
	aborted := certifier.AppendRecord(nil, &certifier.Record{Snapshot: 1, WriteKeys: []string{"aborted"}})
	committed := certifier.AppendRecord(nil, &certifier.Record{Snapshot: 1, WriteKeys: keys, BundleHash: hash})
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

func FuzzDecodeCommits(f *testing.F) {
	f.Add(appendCommit(nil, Commit{Version: 7}))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if commits, err := decodeCommits(encoded, nil); err == nil && len(commits)*minCommitBytes > len(encoded) {
			t.Fatalf("%d bytes decoded to %d commits", len(encoded), len(commits))
		}
	})
}
