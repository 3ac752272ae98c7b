package certifier

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/ordering/certifier/certifierpb"
	"github.com/palisade-docs/quire/internal/ordering/certifier/pintable"
)

// newPinCommand returns a pin of the initial version with its own prefix.
func newPinCommand(owner string, index int) *certifierpb.SetPin {
	id := fmt.Sprintf("%s/%06d", owner, index)
	return &certifierpb.SetPin{Id: id, Owner: owner, Version: keyspace.InitialVersion, Range: topology.EncodeRange(keyspace.NewPrefixRange(id)), TtlMs: 100_000}
}

func TestPinLimitAffectsOnlyItsOwner(t *testing.T) {
	source := newTestVoter(t, newShortSettings())
	for index := range MaxOwnerPinCount {
		requireNoError(t, source.applyCommand(newPinCommand("large", index)))
	}
	requireCode(t, source.applyCommand(newPinCommand("large", MaxOwnerPinCount)), errcode.TooLarge)
	requireNoError(t, source.applyCommand(newPinCommand("small", 0)))
	requireNoError(t, source.applyCommand(newPinCommand("", 0)))
	source.commitAndCheckpoint()

	voter := newTestVoter(t, nil)
	transferSnapshot(t, source, voter)
	voter.advanceSeconds(10)
	state := topology.State{Watermarks: voter.GetWatermarks()}
	requireEqual(t, "summary size", len(state.Watermarks.Pins), maxPinSummaryCount)
	requireEqual(t, "floor of a tenant without pins", state.GetReadFloor(keyspace.NewPrefixRange("medium/")), 2)
	for _, pin := range []*certifierpb.SetPin{newPinCommand("large", 77_777), newPinCommand("small", 0), newPinCommand("", 0)} {
		requireEqual(t, "floor of "+pin.Id, state.GetReadFloor(topology.DecodeRange(pin.Range)), keyspace.InitialVersion)
		requireNoError(t, voter.applyCommand(pin))
	}
	extra := &certifierpb.SetPin{Id: "extra", Owner: "large", Version: 2, TtlMs: 1000}
	requireCode(t, voter.applyCommand(extra), errcode.TooLarge)
	requireNoError(t, voter.applyCommand(&certifierpb.RemovePin{Id: newPinCommand("large", 0).Id}))
	requireNoError(t, voter.applyCommand(extra))
	voter.advanceSeconds(102 + MaxOwnerPinCount/maxExpiredPinCount)
	requireEqual(t, "summary size after expiry", len(voter.GetWatermarks().Pins), 0)
}

func TestFullPinTableReservesPinsForEachOwner(t *testing.T) {
	s := newState(newInitialState(&topologypb.ClusterMap{}), nil)
	setPin := func(owner string, index int) error {
		return s.setPin(&certifierpb.SetPin{Id: fmt.Sprint(owner, "/", index), Owner: owner, Version: keyspace.InitialVersion})
	}
	for index := range sharedPinCount {
		requireNoError(t, setPin(fmt.Sprint(index/MaxOwnerPinCount), index))
	}
	for index := range reservedPinCount {
		requireNoError(t, setPin("late", index))
		requireNoError(t, setPin("", index))
	}
	requireCode(t, setPin("late", reservedPinCount), errcode.TooLarge)
	requireNoError(t, setPin("", reservedPinCount))
}

func TestSummaryCoversEveryPinDuringSweeps(t *testing.T) {
	voter, random := newTestVoter(t, nil), rand.New(rand.NewPCG(1, 2))
	for step := range 4000 {
		voter.commitWrite("a")
		keyRange := topology.EncodeRange(keyspace.NewPrefixRange(generateKey(random) + generateKey(random)))
		pin := &certifierpb.SetPin{Id: fmt.Sprint(random.IntN(1500)), Version: voter.GetVersion() - random.Uint64N(min(voter.GetVersion(), 1000)), Range: keyRange, TtlMs: 20_000}
		requireNoError(t, voter.applyNext(encodeCommand(random.Uint64N(20), pin)).Err)
		if step%37 != 0 {
			continue
		}
		summary := voter.GetWatermarks().Pins
		for extent := range voter.state.pins.ListExtents(pintable.Extent{}) {
			expected := encodeExtent(extent)
			if len(summary) > maxPinSummaryCount || !slices.ContainsFunc(summary, func(entry *topologypb.Pin) bool { return coversPin(entry, expected) }) {
				t.Fatalf("at step %d the summary has %d entries or does not cover %+v", step, len(summary), extent)
			}
		}
	}
}

// BenchmarkPins measures the serial work of a table of 100,000 pins with distinct prefixes.
func BenchmarkPins(b *testing.B) {
	const pinCount = 100_000
	voter := newTestVoter(b, nil)
	entries := make([][]byte, pinCount)
	for index := range entries {
		pin := newPinCommand("tenant", index*7919%pinCount)
		pin.TtlMs = math.MaxUint32
		entries[index] = encodeCommand(0, pin)
		voter.applyNext(entries[index])
	}
	b.Run("renewal", func(b *testing.B) {
		for index := 0; b.Loop(); index++ {
			voter.applyNext(entries[index%pinCount])
		}
	})
	b.Run("sweep-step", func(b *testing.B) {
		for b.Loop() {
			voter.state.advancePinSweep()
		}
	})
}

func TestRevertPinExpiresOnlyAfterARunningCollection(t *testing.T) {
	voter := newTestVoter(t, newShortSettings())
	for id, ttlMs := range map[string]uint64{RevertPinPrefix + "a": 1000, "other": 1000, CollectorPinID: 60_000} {
		requireNoError(t, voter.applyCommand(&certifierpb.SetPin{Id: id, Version: keyspace.InitialVersion, TtlMs: ttlMs}))
	}
	voter.advanceSeconds(20)
	requireEqual(t, "the revert's pin exists", voter.state.pins.HasPin(RevertPinPrefix+"a"), true)
	requireEqual(t, "the other pin exists", voter.state.pins.HasPin("other"), false)
	requireNoError(t, voter.applyCommand(&certifierpb.RemovePin{Id: CollectorPinID}))
	voter.advanceSeconds(5)
	requireEqual(t, "pin count", voter.state.pins.GetCount(), 0)
}
