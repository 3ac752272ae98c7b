package shard

import (
	"math/rand/v2"
	"testing"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
)

func TestStreamYieldsEachCommitOnceFromConcurrentReads(t *testing.T) {
	const target, maxReadCount, largeInterval = 20_000, 4, 997
	for _, isUneven := range []bool{false, true} {
		random, applied := rand.New(rand.NewPCG(1, 2)), keyspace.Version(0)
		stream := &journalStream{target: target, maxReadCount: maxReadCount}
		var readVersionCount, peakReadCount int
		stream.startRead = func(after keyspace.Version, isPrefetch bool) journalRead {
			var result journalResult
			versionCount := uint64(100)
			if isUneven {
				versionCount = 1 + random.Uint64N(200)
			}
			for result.page.Through = after; result.page.Through < after+versionCount; result.page.Through++ {
				version := result.page.Through + 1
				if isLarge := isUneven && version%largeInterval == 0; isLarge && isPrefetch {
					break
				} else if isLarge {
					if versionCount = 0; version != applied+1 {
						t.Fatalf("the large commit %d was read at version %d", version, applied)
					}
				}
				result.page.Commits = append(result.page.Commits, object.Commit{Version: version})
			}
			readVersionCount, peakReadCount = readVersionCount+len(result.page.Commits), max(peakReadCount, len(stream.reads)+1)
			read := journalRead{after, make(chan journalResult, 1)}
			read.result <- result
			return read
		}
		for applied < target {
			if err := stream.waitForPage(applied); err != nil {
				t.Fatal(err)
			}
			for _, commit := range stream.page.Commits {
				if applied++; commit.Version != applied {
					t.Fatalf("the stream yields commit %d, expected %d", commit.Version, applied)
				}
			}
		}
		if peakReadCount < maxReadCount || peakReadCount > maxReadCount+1 || !isUneven && readVersionCount > target*6/5 {
			t.Errorf("with isUneven %t, up to %d reads ran at once, and they had %d of %d commits", isUneven, peakReadCount, readVersionCount, target)
		}
	}
}
