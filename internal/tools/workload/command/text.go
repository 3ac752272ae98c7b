package command

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"

	"github.com/palisade-docs/quire/internal/tools/workload"
)

func printReport(output io.Writer, report *workload.Report) {
	printTimeline(output, report.Timeline)
	printSummary(output, report, len(report.Timeline) > 0)
}

func printSummary(output io.Writer, report *workload.Report, includesAllIntervals bool) {
	fmt.Fprintf(output, "mix %s, part %s, %.5g s, %d objects, object size %s, shared folders %t, R %s, L %v ms\n\n",
		report.Mix, report.Part, report.DurationSeconds, report.ObjectCount, formatOptional("%d bytes", report.ObjectBytes), report.SharesFolders,
		formatOptional("%v ms", report.RoundTrip), report.LatencyLimit)
	printOperations(output, report)
	printStageTimes(output, report)
	printTraces(output, report)
	printRoles(output, report.Roles)
	printMessages(output, report.Messages)
	printServerStages(output, report.ServerStages)
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "\nserver CPU per commit\t%s\n", formatOptional("%.0f us", report.ServerCPUMicrosecondsPerCommit))
	fmt.Fprintf(table, "client CPU per commit\t%s\n", formatOptional("%.0f us", report.ClientCPUMicrosecondsPerCommit))
	fmt.Fprintf(table, "disk writes per commit\t%s\n", formatOptional("%.0f bytes", report.DiskBytesPerCommit))
	fmt.Fprintf(table, "log per commit\t%s\n", formatOptional("%.0f bytes", report.LogBytesPerCommit))
	fmt.Fprintf(table, "apply lag p99\t%s\n", formatOptional("%v ms", report.ApplyLagP99))
	fmt.Fprintf(table, "index lag p99\t%s\n", formatOptional("%v ms", report.IndexLagP99))
	if fraction := report.SearchRefusedFraction; fraction != nil {
		fmt.Fprintf(table, "searches refused\t%.3f%%\n", 100**fraction)
	}
	fmt.Fprintf(table, "dispatch delay p99\t%s\n", formatOptional("%v ms", report.DispatchDelayP99))
	fmt.Fprintf(table, "longest commit gap\t%v ms\n", report.LongestCommitGap)
	if old := report.OldSnapshots; old != nil {
		fmt.Fprintf(table, "old snapshots\t%d commits, %d aborts, %d without a conflict\n", old.CommitCount, old.AbortCount, old.SpuriousAbortCount)
	}
	if hot := report.HotFolder; hot != nil {
		fmt.Fprintf(table, "hot folder\t%.0f/s, %.0f%% of 1/(%v ms)\n", hot.CommittedPerSecond, 100*hot.SerialEfficiency, hot.AttemptTime)
	}
	if overload := report.Overload; overload != nil {
		fmt.Fprintf(table, "overload\tgoodput %.0f/s, recovery %s\n", overload.GoodputPerSecond, formatOptional("%d s", overload.RecoverySeconds))
	}
	fmt.Fprintf(table, "sustained\t%t\n", report.IsSustained)
	table.Flush()
	printVerdict(output, report.Verdict, includesAllIntervals)
	printFloor(output, report)
	printNeighborReport(output, report.Neighbor)
	if report.IsFolderRateCapExceeded {
		fmt.Fprintf(output, "warning: the namespace has too few folders to keep each at %g transactions/s\n", report.FolderRateCap)
	}
	for _, problem := range report.UsageProblems {
		fmt.Fprintf(output, "warning: the figures by role omit %s\n", problem)
	}
	if report.IsInterrupted {
		fmt.Fprintln(output, "warning: the run was interrupted")
	}
	printAuditReport(output, report.AuditReport)
}

func printOperations(output io.Writer, report *workload.Report) {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "operation\tper second\tp50 ms\tp99 ms\tp99.9 ms\tmax ms\taborts\tshort\tfailed\t")
	var firstErrors []string
	printRow := func(name string, operation workload.OperationReport) {
		fmt.Fprintf(table, "%s\t%.1f\t%v\t%v\t%v\t%v\t%.2f%%\t%d\t%d\t\n", name, float64(operation.AcknowledgedCount)/report.DurationSeconds,
			operation.P50, operation.P99, operation.P999, operation.Max, 100*operation.AbortRate, operation.ShortCount, operation.FailedCount)
		if operation.FirstError != "" {
			firstErrors = append(firstErrors, fmt.Sprintf("%s failures: %s; the first: %s", name, formatCounts(operation.FailedByCode), operation.FirstError))
		}
	}
	printRow("transaction", report.OperationReport)
	for _, name := range slices.Sorted(maps.Keys(report.Operations)) {
		printRow(name, report.Operations[name])
	}
	table.Flush()
	for _, line := range firstErrors {
		fmt.Fprintln(output, line)
	}
}

func printAuditReport(output io.Writer, report workload.AuditReport) {
	if report.AuditOK {
		fmt.Fprintf(output, "audit passed: %d files\n", report.AuditedFileCount)
		return
	}
	fmt.Fprintf(output, "audit FAILED with %d problems:\n", report.AuditProblemCount)
	for _, problem := range report.AuditProblems {
		fmt.Fprintf(output, "  %s\n", problem)
	}
}

func printTimeline(output io.Writer, timeline []workload.TimelineSecond) {
	if len(timeline) == 0 {
		return
	}
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "second\toffered\tcommitted\tfailed\tp50 ms\tp99 ms\tp99.9 ms\tmax ms\tapply lag ms\tstatus ms\t")
	for _, second := range timeline {
		fmt.Fprintf(table, "%d\t%d\t%d\t%d\t%s\t%s\t%s\t%s\t%s\t%s\t  %s\n", second.Second, second.OfferedCount, second.CommittedCount, second.FailedCount,
			formatOptional("%v", second.P50), formatOptional("%v", second.P99), formatOptional("%v", second.P999), formatOptional("%v", second.Max),
			formatOptional("%v", second.ApplyLag), formatOptional("%v", second.StatusLatency), formatCounts(second.FailedByCode))
	}
	table.Flush()
	fmt.Fprintln(output)
}

func formatCounts(counts map[string]int64) string {
	var entries []string
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		entries = append(entries, fmt.Sprint(name, " ", counts[name]))
	}
	return strings.Join(entries, ", ")
}

func printCompactTimeline(output io.Writer, timeline []workload.TimelineSecond) {
	if len(timeline) == 0 {
		return
	}
	var commitCounts, latencies []string
	for _, second := range timeline {
		wholeMilliseconds, _, _ := strings.Cut(formatOptional("%v", second.P99), ".")
		commitCounts, latencies = append(commitCounts, strconv.FormatInt(second.CommittedCount, 10)), append(latencies, wholeMilliseconds)
	}
	fmt.Fprintf(output, "commits by second: %s\np99 ms by second: %s\n\n", strings.Join(commitCounts, " "), strings.Join(latencies, " "))
}

func formatOptional[T any](format string, value *T) string {
	if value == nil {
		return "-"
	}
	return fmt.Sprintf(format, *value)
}
