package workload

import (
	"errors"
	"fmt"
	"slices"
)

// MergeReports combines the reports of all parts of one split run. Percentiles come from the
// merged histograms. The sections of scenarios other than overload remain in the reports of the parts.
func MergeReports(parts []*Report) (*Report, error) {
	if err := validateParts(parts); err != nil {
		return nil, err
	}
	if len(parts) == 1 {
		return parts[0], nil
	}
	// Only the first part has the figures from the status.
	merged := *parts[slices.IndexFunc(parts, func(part *Report) bool { return part.Part == Part{Count: len(parts)}.String() })]
	merged.Part = Part{Count: 1}.String()
	merged.OldSnapshots, merged.HotFolder, merged.TraceHistogram = nil, nil, TraceHistogram{}
	if merged.Overload != nil {
		merged.Overload = new(*merged.Overload)
	}
	merged.AuditReport, merged.SubstitutedCount, merged.UnknownOutcomeCount = AuditReport{AuditOK: true}, 0, 0
	headline, others := newStatistics(3), map[string]*statistics{}
	var clientCPUMicroseconds float64
	merged.StageHistogram, merged.UsageReport = StageHistogram{}, UsageReport{}
	for _, part := range parts {
		err := headline.addReport(part.OperationReport)
		for name, operation := range part.Operations {
			if others[name] == nil {
				others[name] = newStatistics(3)
			}
			err = errors.Join(err, others[name].addReport(operation))
		}
		if err != nil {
			return nil, fmt.Errorf("part %s: %w", part.Part, err)
		}
		for index, sums := range part.StageHistogram {
			merged.StageHistogram.addBucket(index, sums)
		}
		merged.TraceHistogram.addHistogram(part.TraceHistogram)
		merged.CounterRates = append(merged.CounterRates, part.CounterRates...)
		merged.UsageProblems = append(merged.UsageProblems, part.UsageProblems...)
		merged.IsInterrupted = merged.IsInterrupted || part.IsInterrupted
		merged.DurationSeconds = max(merged.DurationSeconds, part.DurationSeconds)
		merged.AuditOK = merged.AuditOK && part.AuditOK
		merged.AuditedFileCount += part.AuditedFileCount
		merged.AuditProblemCount += part.AuditProblemCount
		merged.AuditProblems = append(merged.AuditProblems, part.AuditProblems...)
		merged.SubstitutedCount += part.SubstitutedCount
		merged.UnknownOutcomeCount += part.UnknownOutcomeCount
		merged.IsLagGrowing = merged.IsLagGrowing || part.IsLagGrowing
		merged.LongestCommitGap = max(merged.LongestCommitGap, part.LongestCommitGap)
		merged.DispatchDelayP99 = getLargerLatency(merged.DispatchDelayP99, part.DispatchDelayP99)
		merged.IndexLagP50 = getLargerLatency(merged.IndexLagP50, part.IndexLagP50)
		merged.IndexLagP99 = getLargerLatency(merged.IndexLagP99, part.IndexLagP99)
		merged.ApplyLagP99 = getLargerLatency(merged.ApplyLagP99, part.ApplyLagP99)
		if part.ClientCPUMicrosecondsPerCommit != nil {
			clientCPUMicroseconds += *part.ClientCPUMicrosecondsPerCommit * float64(part.AcknowledgedCount)
		}
	}
	if merged.AuditOK && merged.AuditedFileCount != int64(merged.ObjectCount) {
		merged.AuditOK, merged.AuditProblemCount = false, 1
		merged.AuditProblems = []string{fmt.Sprintf("the parts hold %d files, expected %d", merged.AuditedFileCount, merged.ObjectCount)}
	}
	if clientCPUMicroseconds > 0 {
		merged.ClientCPUMicrosecondsPerCommit = new(divide(clientCPUMicroseconds, float64(headline.counts.AcknowledgedCount)))
	}
	var err error
	if merged.Timeline, err = mergeTimelines(parts); err != nil {
		return nil, err
	}
	err = merged.fillResults(headline, others, false)
	merged.Evaluate(nil)
	return &merged, err
}

func validateParts(parts []*Report) error {
	if len(parts) == 0 {
		return errors.New("merging needs at least 1 report")
	}
	first, isSeen := parts[0], make([]bool, len(parts))
	for _, report := range parts {
		part, err := ParsePart(report.Part)
		if err != nil {
			return err
		}
		if part.Count != len(parts) || isSeen[part.Index] {
			return fmt.Errorf("part %s is repeated or is not one of %d; pass each part's report once", part, len(parts))
		}
		isSeen[part.Index] = true
		if report.Seed != first.Seed || report.Mix != first.Mix || report.Scenario != first.Scenario || report.OfferedRate != first.OfferedRate ||
			report.ClientCount != first.ClientCount || report.SharesFolders != first.SharesFolders ||
			report.DurationSeconds != first.DurationSeconds && !report.IsInterrupted && !first.IsInterrupted {
			return fmt.Errorf("parts %s and %s differ in seed, mix, scenario, rate, clients, shared folders or duration", first.Part, report.Part)
		}
	}
	return nil
}

func getLargerLatency(a, b *Milliseconds) *Milliseconds {
	if a == nil || b != nil && *b > *a {
		return b
	}
	return a
}
