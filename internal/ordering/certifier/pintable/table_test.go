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
	for _, idCount := range []int{5, MaxSummaryCount, 10 * MaxSummaryCount} {
		random, table, expected := rand.New(rand.NewPCG(1, 2)), New(), map[string]*Pin{}
		captured, expectedCapture := table.CapturePins(), maps.Clone(expected)
		var summary []Extent
		for nowMs := range uint64(3000) {
			pin := generatePin(random, idCount, nowMs)
			isCovered := slices.ContainsFunc(slices.Collect(maps.Values(expected)), func(other *Pin) bool { return coversPin(other.getExtent(), pin) })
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
			if table.IsSummaryStale() {
				summary = table.BuildSummary()
			}
			checkTable(t, table, summary, slices.Collect(maps.Values(expected)))
		}
	}
}

func checkTable(t *testing.T, table *Table, summary []Extent, pins []*Pin) {
	if table.GetCount() != len(pins) || len(summary) > MaxSummaryCount {
		t.Fatalf("the table has %d pins and a summary of %d, expected %d pins", table.GetCount(), len(summary), len(pins))
	}
	countByOwner := map[string]int{}
	for _, pin := range pins {
		countByOwner[pin.Owner]++
		if !slices.ContainsFunc(summary, func(extent Extent) bool { return coversPin(extent, pin) }) {
			t.Fatalf("the summary does not cover %+v", pin)
		}
	}
	if !maps.Equal(table.countByOwner, countByOwner) {
		t.Fatalf("counts by owner are %v, expected %v", table.countByOwner, countByOwner)
	}
	for _, extent := range summary {
		if len(pins) <= MaxSummaryCount && !slices.ContainsFunc(pins, func(pin *Pin) bool { return pin.getExtent() == extent }) {
			t.Fatalf("the summary of %d pins has %+v, which no pin has", len(pins), extent)
		}
	}
}
