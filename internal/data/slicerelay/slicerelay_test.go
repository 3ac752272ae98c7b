package slicerelay

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
)

func buildBundle(name string, sliceCount int) []byte {
	var bundleSlices []object.Slice
	for index := range sliceCount {
		prefix := fmt.Sprint(index, "/")
		bundleSlices = append(bundleSlices, object.Slice{Limits: keyspace.NewPrefixRange(prefix), Mutations: []object.Mutation{{Key: prefix + name}}})
	}
	return object.AppendSlicedBundle(nil, bundleSlices, nil)
}

func TestEachReaderReceivesExactlyItsSlicesFromOneUsableRelay(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		bundles, recipients := [][]byte{buildBundle("a", 3), buildBundle("b", 3), buildBundle("c", 3)}, make([][]object.Recipient, 3)
		for index := range bundles {
			for _, id := range rapid.SliceOfDistinct(rapid.Uint64Range(10, 20), rapid.ID).Draw(t, "readers") {
				recipients[index] = append(recipients[index], object.Recipient{ReaderID: id, Slices: object.SliceMask(rapid.IntRange(1, 7).Draw(t, "mask"))})
			}
		}
		failedID, caches := rapid.Uint64Range(0, 4).Draw(t, "failed_id"), map[topology.NodeID]*cache{}
		findRelay := assignRelays([]topology.NodeID{1, 2, 3, 4}, func(id topology.NodeID) bool { return id != failedID })
		for relayID, forwarded := range splitBatch(7, bundles, recipients, findRelay) {
			var subject relay
			entries, roundTrip := decodeMessage(encodeMessage(*forwarded, time.Millisecond))
			subject.addEntries(entries, roundTrip, time.Time{})
			for id, delivered := range subject.buffers {
				if caches[id] != nil || relayID == failedID {
					t.Fatalf("relay %d has failed, or is the second of reader %d", relayID, id)
				}
				caches[id] = &cache{maxBytes: maxCacheBytes}
				caches[id].addMessage(cachedMessage{entries: *delivered})
			}
		}
		var slicer object.Slicer
		for index, bundle := range bundles {
			slicer.SetBundle(bundle)
			for _, reader := range recipients[index] {
				if actual, expected := caches[reader.ReaderID].contents[bundleID{7, uint32(index)}], slicer.SelectSlices(reader.Slices); !slices.Equal(actual, expected) {
					t.Fatalf("reader %v has %q of bundle %d, expected %q", reader, actual, index, expected)
				}
			}
		}
	})
}

func TestRelayIsDueAtTheEarliestDeadlineOrWhenFull(t *testing.T) {
	var subject relay
	for _, step := range []struct {
		contentBytes             int
		roundTrip, expectedDelay time.Duration
		isEarlier                bool
	}{{1, 5, 10, true}, {1, 9, 10, false}, {1, 2, 4, true}, {fullRelayBytes, 9, 0, true}} {
		entries := appendEntry(nil, entry{content: make([]byte, step.contentBytes), readers: []object.Recipient{{ReaderID: 1}}})
		if isEarlier := subject.addEntries(entries, step.roundTrip, time.Time{}); isEarlier != step.isEarlier || subject.dueTime.Sub(time.Time{}) != step.expectedDelay {
			t.Errorf("step %+v gives due time %v and isEarlier %v", step, subject.dueTime, isEarlier)
		}
	}
}

func TestCacheEvictsByBytesAndAge(t *testing.T) {
	subject, now := cache{maxBytes: 2500}, time.Time{}
	for batchID := range uint64(5) {
		subject.addMessage(cachedMessage{appendEntry(nil, entry{id: bundleID{batchID: batchID}, content: make([]byte, 1000)}), time.Millisecond, now})
	}
	if len(subject.contents) != 2 || subject.contents[bundleID{batchID: 3}] == nil || subject.getArrivalTimeout(now) != time.Millisecond {
		t.Errorf("the cache has %d entries and timeout %v, expected the last 2 and 1ms", len(subject.contents), subject.getArrivalTimeout(now))
	}
	if subject.evictMessages(now.Add(maxCacheAge)); len(subject.contents) > 0 || subject.byteCount != 0 || subject.getArrivalTimeout(now) != 0 {
		t.Errorf("the cache has %d entries and %d bytes after maxCacheAge", len(subject.contents), subject.byteCount)
	}
}

func TestRelayCountFollowsTheRateAndTheGateways(t *testing.T) {
	for gatewayCount, relayCount := range map[int]int{7: 0, 8: 8, 30: 10, 90: 30} {
		clusterMap := &topologypb.ClusterMap{}
		for index := range 5 + gatewayCount {
			clusterMap.Nodes = append(clusterMap.Nodes, &topologypb.Node{Id: uint64(index + 1), IsVoter: index < 5, IsCommitGateway: index >= 5})
		}
		subject, state := policy{maxVoterBytesPerSecond: DefaultMaxVoterBytesPerSecond}, &topology.State{Map: topology.NewMap(clusterMap)}
		for _, step := range []struct{ commitRate, expectedCount int }{{0, 0}, {40_000, 0}, {50_000, relayCount}, {40_000, relayCount}, {30_000, 0}} {
			state.Watermarks = &topologypb.Watermarks{Version: state.Watermarks.GetVersion() + uint64(step.commitRate), LogTimeMs: state.Watermarks.GetLogTimeMs() + 1000}
			if ids := subject.recordBatch(state, 10, 15_500); len(ids) != step.expectedCount {
				t.Errorf("%d gateways have %d relays at step %+v", gatewayCount, len(ids), step)
			}
		}
	}
}

func FuzzEntries(f *testing.F) {
	f.Add(appendEntry(nil, entry{content: buildBundle("a", 2), readers: []object.Recipient{{ReaderID: 1, Slices: 1}}}))
	f.Fuzz(func(t *testing.T, entries []byte) {
		new(relay).addEntries(entries, 0, time.Time{})
		var subject cache
		if subject.addMessage(cachedMessage{entries: entries}); subject.byteCount != 0 || len(subject.contents) > 0 {
			t.Errorf("a cache without capacity has %d bytes and %d entries", subject.byteCount, len(subject.contents))
		}
	})
}
