package changejournal

import (
	"fmt"
	"slices"
	"testing"

	"github.com/palisade-docs/quire/internal/base/object"
)

// Both kinds of commit compress to a few kilobytes, and decode to 2 MB.
func TestReplayBoundsDecodedBytes(t *testing.T) {
	const blockCount, maxQueuedBytes = 12, 8 << 20
	var longKeyDeletes []object.Mutation
	for index := range 2000 {
		longKeyDeletes = append(longKeyDeletes, object.Mutation{Key: fmt.Sprintf("%01000d", index)})
	}
	for name, mutations := range map[string][]object.Mutation{"keys": longKeyDeletes, "descriptors": {{Key: "a", Descriptor: make([]byte, 2<<20)}}} {
		t.Run(name, func(t *testing.T) {
			var expected, replayed []object.Commit
			queue := replayQueue{replay: func(block Block) error {
				replayed = append(replayed, block.Commits...)
				return nil
			}}
			for version := uint64(2); version < 2*blockCount+2; version++ {
				commit := object.Commit{Version: version + 1, Mutations: mutations}
				if version%2 == 0 {
					commit.Mutations = []object.Mutation{{Key: "small", Descriptor: []byte{1}}}
				}
				expected = append(expected, commit)
				block, body, err := decodeHeader(slices.Concat(new(blockEncoder).encode(Block{After: version, Through: version + 1, Commits: []object.Commit{commit}})))
				if err == nil {
					err = queue.addBlock(block, body)
				}
				if err != nil {
					t.Fatal(err)
				}
			}
			queue.waitForDecoders()
			queuedBytes := 0
			for _, item := range queue.items {
				queuedBytes += SumCommitBytes(item.block.Commits)
			}
			if queuedBytes > maxQueuedBytes {
				t.Errorf("the queue holds %d decoded bytes, expected at most %d", queuedBytes, maxQueuedBytes)
			}
			if err := queue.replayRemaining(); err != nil || !slices.Equal(AppendCommits(nil, replayed), AppendCommits(nil, expected)) {
				t.Errorf("%d replayed commits differ from the %d expected, or the replay has error %v", len(replayed), len(expected), err)
			}
		})
	}
}
