package command

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/palisade-docs/quire/internal/tools/workload"
)

const maxPrintedNodeStageCount = 8

// printVerdict omits the steady intervals without a miss, unless includesAllIntervals is set.
func printVerdict(output io.Writer, verdict *workload.Verdict, includesAllIntervals bool) {
	if verdict == nil || len(verdict.Intervals) == 0 {
		return
	}
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', tabwriter.AlignRight)
	header := "\nsecond\tphase\toffered/s\tcommitted/s\trequired/s\tfailed/s\tshort/s\tworst p99 ms\tstatus ms\tmiss\t\n"
	for _, interval := range verdict.Intervals {
		if includesAllIntervals || interval.Miss != "" || interval.Phase != workload.PhaseSteady {
			fmt.Fprintf(table, "%s%d\t%s\t%.0f\t%.0f\t%.0f\t%.0f\t%.0f\t%s\t%s\t%s\t\n", header, interval.StartSecond, interval.Phase, interval.OfferedPerSecond,
				interval.CommittedPerSecond, interval.RequiredPerSecond, interval.FailedPerSecond, interval.ShortPerSecond,
				formatOptional("%v", interval.P99), formatOptional("%v", interval.StatusLatency), interval.Miss)
			header = ""
		}
	}
	table.Flush()
	fmt.Fprintf(output, "intervals of 5 s: %s\n", cmp.Or(strings.Join(verdict.Misses, "; "), "all targets met"))
}

func printFloor(output io.Writer, report *workload.Report) {
	if report.Floor == nil {
		return
	}
	for _, run := range report.Floor.Runs {
		fmt.Fprintf(output, "floor: %.0f of %.0f/s, p50 %v ms, p99 %v ms\n", run.CommittedPerSecond, run.OfferedPerSecond, run.P50, run.P99)
	}
	fmt.Fprintf(output, "p50 %v ms beside the floor's %v; p99 %v ms beside the floor's %v and L %v; spoiled by the hosts: %t\n",
		report.P50, report.Floor.P50, report.P99, report.Floor.P99, report.LatencyLimit, report.Floor.IsSpoiled)
}

func printTraces(output io.Writer, report *workload.Report) {
	typical, slowest := report.TypicalTrace, report.SlowestTrace
	if typical == nil || slowest == nil {
		return
	}
	names := map[string]workload.Milliseconds{}
	maps.Copy(names, slowest.ByStage)
	maps.Copy(names, typical.ByStage)
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "\ntraced stage, mean ms\tmiddle half\tslowest 1%")
	for _, name := range slices.Sorted(maps.Keys(names)) {
		fmt.Fprintf(table, "%s\t%v\t%v\n", name, typical.ByStage[name], slowest.ByStage[name])
	}
	table.Flush()
	var entries []string
	for _, entry := range slowest.ListNodeStages() {
		entries = append(entries, fmt.Sprintf("%s on node %d %v", entry.Name, entry.NodeID, entry.Time))
	}
	fmt.Fprintf(output, "slowest 1%% by node, mean ms: %s\n", strings.Join(entries[:min(len(entries), maxPrintedNodeStageCount)], ", "))
}
