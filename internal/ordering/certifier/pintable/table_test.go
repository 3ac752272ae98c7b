package pintable

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/palisade-docs/quire/internal/base/keyspace"
)

func generatePin(random *rand.Rand, idCount int, nowMs uint64) *Pin {
	prefix := ""
	for range 3 + random.IntN(4) {
		prefix += string(rune('a' + random.IntN(6)))
	}
	return &Pin{
		ID: fmt.Sprint(random.IntN(idCount)), Owner: prefix[:1], Version: 1 + random.Uint64N(20),
		Range: keyspace.NewPrefixRange(prefix), ExpiresAtMs: nowMs + random.Uint64N(5000),
	}
}

func coversPin(extent Extent, pin *Pin) bool {
	return extent.Version <= pin.Version && extent.Range.Covers(pin.Range)
}

func TestTableMatchesMap(t *testing.T) {
	for _, idCount := range []int{5, 200, 2000} {
		random, table, expected := rand.New(rand.NewPCG(1, 2)), New(), map[string]*Pin{}
		captured, expectedCapture := table.CapturePins(), maps.Clone(expected)
		for nowMs := range uint64(3000) {
			pin := generatePin(random, idCount, nowMs)
			isCovered := slices.ContainsFunc(slices.Collect(maps.Values(expected)), func(other *Pin) bool { return coversPin(other.GetExtent(), pin) })
			if table.IsCovered(pin) != isCovered {
				t.Fatalf("IsCovered(%+v) = %t", pin, !isCovered)
			}
			if random.IntN(5) == 0 {
				table.RemovePin(pin.ID)
				delete(expected, pin.ID)
			} else {
				table.SetPin(pin)
				expected[pin.ID] = pin
			}
			table.RemoveExpiredPins(nowMs, idCount)
			maps.DeleteFunc(expected, func(_ string, other *Pin) bool { return other.ExpiresAtMs <= nowMs })
			if nowMs%50 != 0 {
				continue
			}
			if !maps.Equal(maps.Collect(captured), expectedCapture) {
				t.Fatalf("the capture before %d ms differs from the pins at that time", nowMs)
			}
			captured, expectedCapture = table.CapturePins(), maps.Clone(expected)
			countByOwner, countByExtent := map[string]int{}, map[Extent]int{}
			for _, other := range expected {
				countByOwner[other.Owner]++
				countByExtent[other.GetExtent()]++
			}
			if !maps.Equal(table.countByOwner, countByOwner) || !maps.Equal(maps.Collect(table.ListExtents(Extent{})), countByExtent) {
				t.Fatalf("the counts at %d ms differ from those of the %d pins", nowMs, len(expected))
			}
		}
	}
}
