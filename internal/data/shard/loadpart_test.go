package shard

import (
	"fmt"
	"strings"
	"testing"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/data/changejournal"
	"github.com/palisade-docs/quire/internal/ordering/feed"
)

// commitLargeBundles alternates between large descriptors, and keys that are large only once they are decoded.
func (c *testCluster) commitLargeBundles(commitCount int) {
	for commitIndex := range commitCount {
		mutations := make([]object.Mutation, 500<<(commitIndex%5))
		for index := range mutations {
			mutations[index] = object.Mutation{
				Key:        fmt.Sprintf("%s%05d", strings.Repeat("k", commitIndex%2*600), index),
				Descriptor: make([]byte, 1+(1-commitIndex%2)*600),
			}
		}
		c.commit(mutations...)
	}
}

func TestPartsOfABlockAreBoundedAndContiguous(t *testing.T) {
	const commitCount = 10
	runCluster(t, 1, []shardSpec{newShard("", 1)}, func(t *testing.T, c *testCluster) {
		c.commitLargeBundles(commitCount)
		block := changejournal.Block{Ranges: keyspace.NewRangeSet(keyspace.FullRange), After: keyspace.InitialVersion, Through: c.log.getVersion()}
		page, err := c.log.ReadPage(t.Context(), feed.Request{Ranges: block.Ranges, After: block.After})
		if err != nil {
			t.Fatal(err)
		}
		version := block.After
		for part := (loadedPart{remainder: block, pending: page.Commits}); len(part.pending) > 0; {
			part = c.replicas[1].loadPart(t.Context(), part.remainder, part.pending, false)
			commits := part.block.Commits
			if part.err != nil || part.block.After != version || part.block.Through != version+uint64(len(commits)) {
				t.Fatalf("the part after version %d covers (%d, %d] with %d commits, and has error %v", version, part.block.After, part.block.Through, len(commits), part.err)
			}
			if byteCount := changejournal.SumCommitBytes(commits); len(commits) > 1 && byteCount > maxPartBytes {
				t.Errorf("a part has %d commits of %d bytes, expected at most %d bytes", len(commits), byteCount, maxPartBytes)
			}
			version = part.block.Through
		}
		if version != block.Through {
			t.Errorf("the parts end at version %d, expected %d", version, block.Through)
		}
	})
}

func TestReplicaCatchesUpOnLargeCommits(t *testing.T) {
	runCluster(t, 1, []shardSpec{newShard("", 1)}, func(_ *testing.T, c *testCluster) {
		disk := c.cutPower(1)
		// The first commit of a pipelined block exceeds maxPartBytes.
		c.put("large", strings.Repeat("d", maxPartBytes))
		c.commitRandomly(2 * minApplyCommitCount)
		c.commitLargeBundles(5)
		version := c.commitRandomly(minApplyCommitCount)
		c.startNode(1, disk)
		c.waitUntilConverged()
		c.checkReplica(1, version, keyspace.FullRange)
	})
}
