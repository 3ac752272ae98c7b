package logstore

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/palisade-docs/quire/internal/ordering/consensus/consensuspb"
)

func encodeTestMarker(t testing.TB, sequence uint64, recordBytes int) []byte {
	content, err := new(markerEncoder).encodeMarker(&consensuspb.TailMarker{
		Sequence: sequence, LastEntry: &consensuspb.Position{Term: 2, Index: 3}, Segment: 4, Offset: 5, Records: [][]byte{make([]byte, recordBytes)},
	})
	if err != nil {
		t.Fatal(err)
	}
	return content
}

func TestTornMarkerIsNeverDamage(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		content, next := bytes.Repeat(encodeTestMarker(t, 1, random.IntN(7000)), 2), encodeTestMarker(t, 3, random.IntN(7000))
		writtenFraction := random.Float64()
		for offset := 0; offset < len(next); offset += sectorBytes {
			if random.Float64() < writtenFraction {
				copy(content[offset:], next[offset:offset+sectorBytes])
			}
		}
		if marker, state := decodeMarker(content); state > markerTorn || marker.GetSequence() == 3 != bytes.HasPrefix(content, next) {
			t.Fatalf("got state %d and sequence %d; the write was complete: %t", state, marker.GetSequence(), bytes.HasPrefix(content, next))
		}
	}
}

func TestDamagedMarkerKeepsItsPosition(t *testing.T) {
	content := encodeTestMarker(t, 1, 5000)
	for offset := range content {
		content[offset] ^= 1
		marker, state := decodeMarker(content)
		if marker.GetSequence() != 1 || marker.LastEntry.Term != 2 || marker.LastEntry.Index != 3 || marker.Segment != 4 || marker.Offset != 5 {
			t.Fatalf("damage at offset %d gave state %d and marker %v", offset, state, marker)
		}
		content[offset] ^= 1
	}
}

func FuzzDecodeMarker(f *testing.F) {
	f.Add(encodeTestMarker(f, 1, 100))
	f.Add(make([]byte, minMarkerBytes))
	f.Fuzz(func(t *testing.T, content []byte) {
		if marker, state := decodeMarker(content); marker.GetLastEntry() != nil != (state == markerIntact || state == markerDamaged) {
			t.Errorf("got marker %v in state %d", marker, state)
		}
	})
}
