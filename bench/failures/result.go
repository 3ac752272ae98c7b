//go:build linux

package main

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"github.com/palisade-docs/quire/internal/tools/workload"
)

const (
	// From adaptationSeconds after a node has become slow, the p99 is at most maxSlowdown times that of the baseline.
	adaptationSeconds = 3
	maxSlowdown       = 1.5
)

// result is the outcome of one trial. A nil pointer is a figure that does not apply, or an event that did not occur.
type result struct {
	Scenario  string    `json:"scenario"`
	Role      string    `json:"role,omitempty"`
	FaultTime time.Time `json:"fault_time"`
	// Baseline precedes the fault, AfterFault is the rest of the run, and Adapted is the fault without its first adaptationSeconds.
	Baseline         workload.OperationReport  `json:"baseline,omitzero"`
	AfterFault       workload.OperationReport  `json:"after_fault,omitzero"`
	Adapted          *workload.OperationReport `json:"adapted,omitempty"`
	DetectionSeconds *float64                  `json:"detection_seconds,omitempty"`
	CatchUpSeconds   *float64                  `json:"catch_up_seconds,omitempty"`
	StopSeconds      *float64                  `json:"stop_seconds,omitempty"`
	// ElectionCounts are those before, during and after an outage.
	ElectionCounts []int            `json:"election_counts,omitempty"`
	Misses         []string         `json:"misses,omitempty"`
	Report         *workload.Report `json:"report"`
}

func (r *result) addMiss(format string, arguments ...any) {
	r.Misses = append(r.Misses, fmt.Sprintf(format, arguments...))
}

func (r *result) evaluateReport(evaluated *scenario, report *workload.Report) {
	r.Report, r.Baseline, r.AfterFault = report, report.SummarizeSeconds(0, baselineSeconds), report.SummarizeSeconds(baselineSeconds, len(report.Timeline))
	if !report.AuditOK {
		r.addMiss("the audit failed")
	}
	if report.FailedCount > 0 {
		r.addMiss("%d transactions failed (%.200s)", report.FailedCount, report.FirstError)
	}
	for name, operation := range report.Operations {
		if operation.FailedCount > 0 {
			r.addMiss("%d calls of %s failed (%.200s)", operation.FailedCount, name, operation.FirstError)
		}
	}
	if evaluated.limitMs > 0 && float64(r.AfterFault.Max) > evaluated.limitMs {
		r.addMiss("a transaction took over %.0f ms", evaluated.limitMs)
	}
	if evaluated.isSlowness {
		r.Adapted = new(report.SummarizeSeconds(baselineSeconds+adaptationSeconds, baselineSeconds+int(evaluated.duration.Seconds())))
		if r.Adapted.P99 > maxSlowdown*r.Baseline.P99 {
			r.addMiss("the p99 stayed over %g times the baseline", maxSlowdown)
		}
	}
}

// formatOutage shows the commits of each interval in percent of the offered rate, or of the capacity during an overload.
func (r *result) formatOutage() string {
	var shares []string
	var slowestStatus workload.Milliseconds
	for _, interval := range r.Report.Verdict.Intervals {
		rate, format := interval.OfferedPerSecond, "%.0f"
		switch interval.Phase {
		case workload.PhaseOverload:
			rate, format = r.Report.OfferedRate, "[%.0f]"
		case workload.PhaseSettling:
			format = "(%.0f)"
		}
		shares = append(shares, fmt.Sprintf(format, 100*interval.CommittedPerSecond/max(1, rate)))
		if interval.Phase != workload.PhaseSettling && interval.StatusLatency != nil {
			slowestStatus = max(slowestStatus, *interval.StatusLatency)
		}
	}
	return fmt.Sprintf("%-24s goodput %% %s; failed %d %v, elections %v, slowest status %v ms: %s", r.Scenario, strings.Join(shares, " "),
		r.Report.FailedCount, r.Report.FailedByCode, r.ElectionCounts, slowestStatus, cmp.Or(strings.Join(r.Misses, "; "), "ok"))
}

func (r *result) formatSummary() string {
	if r.ElectionCounts != nil {
		return r.formatOutage()
	}
	text := fmt.Sprintf("%-15s %-8s baseline p99 %v ms, max %v ms; then max %v ms", r.Scenario, r.Role, r.Baseline.P99, r.Baseline.Max, r.AfterFault.Max)
	if r.Adapted != nil {
		text += fmt.Sprintf(", p99 %v ms after %d s", r.Adapted.P99, adaptationSeconds)
	}
	for label, seconds := range map[string]*float64{"named after": r.DetectionSeconds, "caught up after": r.CatchUpSeconds, "longest stop": r.StopSeconds} {
		if seconds != nil {
			text += fmt.Sprintf(", %s %.1f s", label, *seconds)
		}
	}
	slowestName := ""
	for name, operation := range r.Report.Operations {
		if operation.Max > r.Report.Operations[slowestName].Max {
			slowestName = name
		}
	}
	if slowestName != "" {
		text += fmt.Sprintf(", slowest other call %v ms (%s)", r.Report.Operations[slowestName].Max, slowestName)
	}
	return text + ": " + cmp.Or(strings.Join(r.Misses, "; "), "ok")
}
