package blob

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/base/object"
)

// generateBatch returns whole and sliced bundles, and a run of references to all of them.
func generateBatch(random *rand.Rand, batchID uint64) (bundles [][]byte, run bundleRun) {
	for index := range uint32(40) {
		mutations := []object.Mutation{{Key: "a/1"}, {Key: "b/1"}}
		for range 50 {
			mutations[1].Descriptor = fmt.Append(mutations[1].Descriptor, random.Uint64())
		}
		bundle := object.AppendBundle(nil, mutations, nil)
		if index%2 == 0 {
			bundle = object.AppendSlicedBundle(nil, []object.Slice{
				{Limits: keyspace.NewPrefixRange("a"), Mutations: mutations[:1]}, {Limits: keyspace.NewPrefixRange("b"), Mutations: mutations[1:]},
			}, nil)
		}
		bundles, run.refs = append(bundles, bundle), append(run.refs, object.BundleRef{Batch: object.BatchRef{BatchID: batchID}, Index: index, Hash: object.HashBundle(bundle)})
	}
	run.ranges, run.bundles, run.remainingBytes = keyspace.RangeSet{keyspace.FullRange}, make([][]byte, len(bundles)), new(atomic.Int64)
	return bundles, run
}

func TestOpenedBatchesReturnOnlyVerifiedBundles(t *testing.T) {
	var opened openedBatches
	random, tasks := rand.New(rand.NewPCG(1, 2)), lifetime.NewGroup()
	defer tasks.Stop()
	opened.isEnabled.Store(true)
	var actual, expected [][]byte
	for batchID := range uint64(2 * maxOpenedBatchCount) {
		bundles, run := generateBatch(random, batchID)
		switch batchID % 4 {
		case 1:
			bundles[7][20]++
		case 2:
			bundles[8] = object.RestrictBundle(bundles[8], keyspace.RangeSet{keyspace.NewPrefixRange("a")})
		case 3:
			bundles = bundles[:30]
		}
		opened.startOpening(tasks, batchID, compressBatch(encodeBatch(bundles)))
		if isComplete := opened.fillRun(run); isComplete != (batchID%4 == 0) || isComplete != (run.bundles[0] != nil) {
			t.Fatalf("fillRun returned %v for batch %d, with a first bundle of %d bytes", isComplete, batchID, len(run.bundles[0]))
		} else if !isComplete {
			continue
		}
		for index, content := range bundles {
			bundle, _ := object.OpenBundle(content, run.refs[index].Hash, run.ranges)
			actual, expected = append(actual, run.bundles[index]), append(expected, bundle)
		}
	}
	if !slices.EqualFunc(actual, expected, bytes.Equal) || len(opened.batches) != maxOpenedBatchCount {
		t.Errorf("the bundles differ from those of OpenBundle, or %d batches are retained, expected %d", len(opened.batches), maxOpenedBatchCount)
	}
}
