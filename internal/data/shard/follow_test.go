package shard

import (
	"bytes"
	"fmt"
	"runtime"
	"testing"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/data/changejournal"
	"github.com/palisade-docs/quire/internal/ordering/feed"
)

func measureLiveBytes() int {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return int(statistics.HeapAlloc)
}

// The test is not parallel, because it measures the heap of the process.
func TestDecodedCommitsRetainOnlyTheirRanges(t *testing.T) {
	const mutationCount, keptCount = 1000, 50
	mutations := make([]object.Mutation, mutationCount)
	for index := range mutations {
		mutations[index] = object.Mutation{Key: fmt.Sprintf("folder/%04d", index), Descriptor: bytes.Repeat([]byte{byte(index)}, 100)}
	}
	ranges := keyspace.NewRangeSet(keyspace.Range{Start: mutations[1].Key, End: mutations[1+keptCount].Key})
	expected := object.AppendBundle(nil, mutations[1:1+keptCount], nil)
	initialBytes := measureLiveBytes()
	references, bundles := make([]feed.Commit, maxApplyCommitCount), make([][]byte, maxApplyCommitCount)
	for index := range bundles {
		bundles[index] = object.AppendBundle(nil, mutations, nil)
	}
	commits, encodings, err := decodeCommits(references, bundles, ranges)
	if err != nil || len(commits) != maxApplyCommitCount {
		t.Fatalf("got %d commits and error %v, expected %d commits", len(commits), err, maxApplyCommitCount)
	}
	clear(bundles)
	retainedBytes, countedBytes := measureLiveBytes()-initialBytes, 0
	for index, commit := range commits {
		countedBytes += changejournal.GetCommitBytes(commit)
		if !bytes.Equal(encodings[index], expected) || !bytes.Equal(object.AppendBundle(nil, commit.Mutations, nil), expected) {
			t.Fatalf("commit %d differs from the mutations in %v", index, ranges)
		}
	}
	if retainedBytes > 2*countedBytes {
		t.Errorf("the commits retain %d bytes, expected at most twice the %d that the journal counts", retainedBytes, countedBytes)
	}
}
