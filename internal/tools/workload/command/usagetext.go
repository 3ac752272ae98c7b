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

// The text form omits entries below these values. The JSON form has all.
const (
	minPrintedCountPerCommit = 0.01
	minPrintedBytesPerCommit = 20
	minPrintedStageRate      = 1
	stagesPerLine            = 2
)

func printStageTimes(output io.Writer, report *workload.Report) {
	if report.MeanStages == nil || report.SlowestStages == nil {
		return
	}
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "\nmean of\tqueue ms\tread ms\tretry ms\tcommit ms\tattempts\t")
	printRow := func(name string, means *workload.StageTimes) {
		fmt.Fprintf(table, "%s\t%v\t%v\t%v\t%v\t%.2f\t\n", name, means.Queue, means.Read, means.Retry, means.Commit, means.AttemptCount)
	}
	printRow("all", report.MeanStages)
	printRow("slowest 1%", report.SlowestStages)
	table.Flush()
}

func printRoles(output io.Writer, roles map[string]*workload.RoleUsage) {
	if len(roles) == 0 {
		return
	}
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "\nper commit\thosts\tpackets\tbytes\thost CPU us\tbusiest\tmax steal\tCPU us\tmessages\tbytes\tsocket writes")
	for _, name := range slices.Sorted(maps.Keys(roles)) {
		role := roles[name]
		fmt.Fprintln(table, strings.Join([]string{
			name, formatMeasured("%.0f", float64(role.HostCount)), formatMeasured("%.2f", role.PacketCount), formatMeasured("%.0f", role.PacketBytes),
			formatMeasured("%.0f", role.HostCPUMicroseconds), formatMeasured("%.0f%%", 100*role.MaxHostUtilization), formatMeasured("%.0f%%", 100*role.MaxHostSteal),
			formatMeasured("%.0f", role.CPUMicroseconds), formatMeasured("%.2f", role.MessageCount), formatMeasured("%.0f", role.MessageBytes),
			formatMeasured("%.2f", role.SocketWriteCount) + formatShares(role.SocketWritesByLane),
		}, "\t"))
	}
	table.Flush()
}

func printMessages(output io.Writer, messages map[string]*workload.MessageUsage) {
	if len(messages) == 0 {
		return
	}
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "\nper commit\tbytes\tmessages (by sender)")
	compareBytes := func(a, b string) int {
		return cmp.Or(cmp.Compare(messages[b].Bytes, messages[a].Bytes), cmp.Compare(a, b))
	}
	for _, name := range slices.SortedFunc(maps.Keys(messages), compareBytes) {
		if sent := messages[name]; sent.Count >= minPrintedCountPerCommit || sent.Bytes >= minPrintedBytesPerCommit {
			fmt.Fprintf(table, "%s\t%.0f\t%.2f%s\n", name, sent.Bytes, sent.Count, formatShares(sent.CountsByRole))
		}
	}
	table.Flush()
}

func printServerStages(output io.Writer, stages map[string]*workload.ServerStage) {
	var cells []string
	for _, name := range slices.Sorted(maps.Keys(stages)) {
		if stage := stages[name]; stage.PerSecond >= minPrintedStageRate {
			cells = append(cells, fmt.Sprintf("%s\t%v ms\t%.0f/s", name, stage.Mean, stage.PerSecond))
		}
	}
	if len(cells) == 0 {
		return
	}
	fmt.Fprintln(output, "\nserver stage means")
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	for line := range slices.Chunk(cells, stagesPerLine) {
		fmt.Fprintln(table, strings.Join(line, "\t"))
	}
	table.Flush()
}

func formatMeasured(format string, value float64) string {
	if value == 0 {
		return "-"
	}
	return fmt.Sprintf(format, value)
}

func formatShares(counts map[string]float64) string {
	var shares []string
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		if counts[name] >= minPrintedCountPerCommit {
			shares = append(shares, fmt.Sprintf("%s %.2f", name, counts[name]))
		}
	}
	if len(shares) == 0 {
		return ""
	}
	return " (" + strings.Join(shares, ", ") + ")"
}
