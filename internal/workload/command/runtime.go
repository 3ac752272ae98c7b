package command

import (
	"os"
	"runtime/debug"
)

const ballastBytes = 128 << 20

// ballast has no pointers and is never written, so it is neither scanned nor resident.
var ballast []byte //nolint:unused // Only its size matters.

// ReduceGarbageCollection lets at least 256 MiB be allocated between collections, unless GOGC is
// set. The generator's live heap is small and each listing is garbage, so by default it would
// collect dozens of times a second, on the cores that it shares with the servers.
func ReduceGarbageCollection() {
	if os.Getenv("GOGC") == "" {
		ballast = make([]byte, ballastBytes)
		debug.SetGCPercent(200)
	}
}
