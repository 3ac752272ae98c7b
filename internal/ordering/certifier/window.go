package certifier

import (
	"slices"

	"github.com/palisade-docs/quire/internal/ordering/certifier/certifierpb"
)

// samplesPerWindow bounds the size of a window. Its floor is never early, and late by at most
// 1/samplesPerWindow of its width.
const samplesPerWindow = 128

// recordCommit notes that version became current at the given clock reading.
func recordCommit(window *certifierpb.Window, width, clock, version uint64) {
	if count := len(window.Samples); count > 0 {
		if last := window.Samples[count-1]; clock-last.FirstClock <= width/samplesPerWindow {
			last.LastClock, last.Version = clock, version
			return
		}
	}
	window.Samples = append(window.Samples, &certifierpb.WindowSample{FirstClock: clock, LastClock: clock, Version: version})
}

// advanceWindow returns the oldest version that is current or was superseded at most width ago.
func advanceWindow(window *certifierpb.Window, width, clock uint64) uint64 {
	count := 0
	for ; count < len(window.Samples) && clock-window.Samples[count].LastClock > width; count++ {
		window.Floor = max(window.Floor, window.Samples[count].Version)
	}
	window.Samples = slices.Delete(window.Samples, 0, count)
	return window.Floor
}
