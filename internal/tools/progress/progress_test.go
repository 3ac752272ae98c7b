package progress

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestLineShowsTheFieldsThatFit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var counters Counters
		counters.StartPhase("Importing", 400, 8_000_000)
		counters.AddDone(100, 2_000_000)
		time.Sleep(2 * time.Second)
		expected := "Importing  [=====               ]  25%  6s left  2.0 MB of 8.0 MB  100 of 400 objects  1.0 MB/s"
		if line := counters.formatLine(120); line != expected {
			t.Errorf("line = %q, expected %q", line, expected)
		}
		for columnCount := 1; columnCount < 120; columnCount++ {
			if line := counters.formatLine(columnCount); len(line) >= columnCount {
				t.Errorf("line %q does not fit %d columns", line, columnCount)
			}
		}
		counters.StartPhase("Uploading", 0, 0)
		counters.AddDone(0, 1500)
		if line := counters.formatLine(80); line != "Uploading  1.5 kB" {
			t.Errorf("line without totals = %q", line)
		}
	})
}

func TestRedirectedOutputGetsOnlyWarnings(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var output strings.Builder
		display := StartDisplay(&output)
		display.StartPhase("Importing", 1, 1)
		display.PrintLine("warning")
		time.Sleep(time.Minute)
		display.Stop()
		if output.String() != "warning\n" {
			t.Errorf("output = %q", output.String())
		}
	})
}
