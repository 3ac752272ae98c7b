package feed

import (
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/ordering/feed/feedpb"
)

// BenchmarkRouteCommit times the work of one partition of one of four relays of 1,000 nodes, for a commit into two stripes.
func BenchmarkRouteCommit(b *testing.B) {
	for _, partitionCount := range []uint64{1, 2, 4} {
		b.Run(fmt.Sprintf("partitions=%d", partitionCount), func(b *testing.B) { routeCommits(b, partitionCount) })
	}
}

func routeCommits(b *testing.B, partitionCount uint64) {
	const stripeCount, nodeCount, relayCount, readerCount, commitCount, entryCommitCount = 50_000, 1000, 4, 4, 50_000, 100
	random, r, now := rand.New(rand.NewPCG(1, 1)), newRelay(new(atomic.Int64)), time.Unix(1e9, 0)
	getStripe := func(index int) keyspace.Range {
		return keyspace.NewPrefixRange(fmt.Sprintf("tenant-%03d/a-folder/with-a-subfolder/and-another-%05d/", index/100, index))
	}
	var ranges [nodeCount][]keyspace.Range
	for index := range readerCount * stripeCount {
		id := random.IntN(nodeCount)
		ranges[id] = append(ranges[id], getStripe(index/readerCount))
	}
	for id := range nodeCount / relayCount / partitionCount {
		filter := &feedpb.Filter{Ranges: topology.EncodeRangeSet(keyspace.NewRangeSet(ranges[id]...))}
		r.handleRequest(&feedpb.SubscribeRequest{NodeId: id, Generation: 1, Filters: []*feedpb.Filter{filter}, NeedsBundles: true}, now)
	}
	r.totalCount.Store(nodeCount / relayCount)
	server, entries := NewServer(), make([]decidedEntry, commitCount)
	for index := range entries {
		var bundleSlices []object.Slice
		var keys []string
		for half := range 2 {
			stripe := getStripe(half*stripeCount/2 + random.IntN(stripeCount/2))
			bundleSlices, keys = append(bundleSlices, object.Slice{Limits: stripe, Mutations: []object.Mutation{{Key: stripe.Start, Descriptor: make([]byte, 700)}}}), append(keys, stripe.Start)
		}
		testLog{}.publishCommit(server, uint64(index+1), keys...)
		entries[index], _ = server.batches[index].getDecidedEntry()
		entries[index].commits[0].Content = object.AppendSlicedBundle(nil, bundleSlices, nil)
		entries[index].getSpans()
	}
	for index := 0; b.Loop(); index++ {
		if r.routeEntry(entries[index%commitCount]); index%entryCommitCount > 0 {
			continue
		}
		now = now.Add(time.Millisecond)
		frames, _ := r.takeFrames(now)
		for _, outgoing := range frames {
			compressEntries(outgoing.frame)
			r.handleRequest(&feedpb.SubscribeRequest{NodeId: outgoing.nodeID}, now)
		}
	}
}
