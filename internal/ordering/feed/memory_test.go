package feed

import (
	"fmt"
	"strings"
	"testing"

	"github.com/palisade-docs/quire/internal/base/heapsize"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/ordering/feed/feedpb"
)

func generateTreeKeys(folderCount int) []string {
	keys, parent := make([]string, folderCount), strings.Repeat("p", 1000)
	for index := range keys {
		keys[index] = fmt.Sprintf("%s/%05d/file", parent, index)
	}
	return keys
}

func sumRetainedSpanBytes(server *Server) (byteCount int) {
	for _, batch := range server.batches {
		if parsed := batch.cached.Load(); parsed != nil {
			byteCount += len(parsed.getSpans().bounds)
		}
	}
	return byteCount
}

func countCommitsOfKey(t *testing.T, server *Server, log testLog, key string, after keyspace.Version) int {
	ranges := topology.EncodeRangeSet(keyspace.NewRangeSet(keyspace.NewPrefixRange(key)))
	response, err := server.poll(t.Context(), &feedpb.FetchRequest{Ranges: ranges, After: after, AwaitedVersion: after + 1}, topology.DecodeRangeSet(ranges), log)
	if err != nil {
		t.Fatal(err)
	}
	commits, err := decodeCommits(response.Commits, nil)
	if err != nil {
		t.Fatal(err)
	}
	return len(commits)
}

func TestSpansCountTowardTheCacheLimits(t *testing.T) {
	const commitCount, memoryBytes = 60, 256 << 20
	heapsize.SetMemoryLimit(memoryBytes)
	defer heapsize.SetMemoryLimit(0)
	server, log, keys := NewServer(), testLog{}, generateTreeKeys(1000)
	server.Reset(keyspace.InitialVersion)
	for version := keyspace.InitialVersion; version <= commitCount; version++ {
		log.publishCommit(server, version+1, keys...)
		countCommitsOfKey(t, server, log, keys[0], version)
	}
	if actual := countCommitsOfKey(t, server, log, keys[0], keyspace.InitialVersion); actual != commitCount {
		t.Errorf("a lagging poll got %d commits, expected %d", actual, commitCount)
	}
	if actual, limit := sumRetainedSpanBytes(server), maxCachedEntryBytes+memoryBytes/reloadedMemoryDivisor; actual > limit {
		t.Errorf("the feed retains %d bytes of spans, expected at most %d", actual, limit)
	}
}

func TestCoarseSpansAreBoundedAndCoverEveryKey(t *testing.T) {
	server, log, keys := NewServer(), testLog{}, append(generateTreeKeys(10_000), "q", "r/s")
	server.Reset(keyspace.InitialVersion)
	log.publishCommit(server, 2, keys...)
	for index := len(keys) - 1; index >= 0; index -= 1 + (len(keys)-index)/10 {
		if countCommitsOfKey(t, server, log, keys[index], 1) != 1 {
			t.Errorf("a poll for key %d misses the commit", index)
		}
	}
	if actual, limit := sumRetainedSpanBytes(server), maxExactBoundBytes+4*keyspace.MaxKeyBytes; actual > limit {
		t.Errorf("the spans have %d bytes, expected at most %d", actual, limit)
	}
	// A summary of coarse spans would omit written folders.
	log.publishCommit(server, 3, "a/b")
	if _, summarizedAfter := server.SummarizeWrites(1, 3); summarizedAfter != 2 {
		t.Errorf("the summary starts after version %d, expected 2", summarizedAfter)
	}
}
