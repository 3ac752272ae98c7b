package command

import (
	"encoding/json"
	"fmt"
	"io"
	"math"
	"os"

	"github.com/spf13/cobra"

	"github.com/palisade-docs/quire/internal/tools/workload"
)

func (i *invocation) newMergeCommand() *cobra.Command {
	var includesTimeline bool
	var floorPaths []string
	var eventTimes []float64
	command := &cobra.Command{
		Use:   "merge FILE...",
		Short: "Combine the JSON reports of all parts of a split run, or print an unsplit one",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(_ *cobra.Command, paths []string) error {
			i.isValidated = true
			parts := make([]*workload.Report, len(paths))
			for index, path := range paths {
				content, err := os.ReadFile(path)
				if err != nil {
					return err
				}
				parts[index] = &workload.Report{}
				if err := json.Unmarshal(content, parts[index]); err != nil {
					return fmt.Errorf("%s is not the output of run --json: %w", path, err)
				}
				if parts[index].Part == "" {
					return fmt.Errorf("%s has no report: %.300s", path, content)
				}
			}
			report, err := workload.MergeReports(parts)
			if err != nil {
				return err
			}
			if err := evaluateReport(report, floorPaths, eventTimes); err != nil {
				return err
			}
			printSeconds := printCompactTimeline
			if includesTimeline {
				printSeconds = printTimeline
			}
			return i.printResult(report, report.AuditOK, func(output io.Writer) {
				printSeconds(output, report.Timeline)
				printSummary(output, report, includesTimeline)
			})
		},
	}
	command.Flags().BoolVar(&includesTimeline, "timeline", false, "print a table row for each second and each interval")
	command.Flags().StringArrayVar(&floorPaths, "floor", nil, "`FILE` from \"floor merge --json\", which sets the latency limit; repeat for each run of the floor")
	command.Flags().Float64SliceVar(&eventTimes, "event", nil, "`TIMES` at which a fault began or ended, as measured seconds or Unix times; the next 5 s are not judged")
	return command
}

// evaluateReport keeps the floor and the events of report unless others are given.
func evaluateReport(report *workload.Report, floorPaths []string, eventTimes []float64) error {
	floorRuns := make([]workload.FloorRun, len(floorPaths))
	for index, path := range floorPaths {
		content, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		if err := json.Unmarshal(content, &floorRuns[index]); err != nil || floorRuns[index].OfferedPerSecond <= 0 {
			return fmt.Errorf("%s is not the output of \"floor merge --json\": %.300s", path, content)
		}
	}
	if len(floorRuns) > 0 {
		report.ApplyFloor(floorRuns)
	}
	var eventSeconds []int
	for _, eventTime := range eventTimes {
		second := eventTime
		if second >= report.StartTime {
			second -= report.StartTime
		}
		if !(second >= 0 && second < float64(len(report.Timeline))) {
			return fmt.Errorf("event %.1f is outside the timeline of %d s, which starts at Unix time %.1f", eventTime, len(report.Timeline), report.StartTime)
		}
		eventSeconds = append(eventSeconds, int(math.Round(second)))
	}
	if len(eventSeconds) == 0 && report.Verdict != nil {
		eventSeconds = report.Verdict.EventSeconds
	}
	if len(report.Timeline) > 0 || len(floorRuns) > 0 {
		report.Evaluate(eventSeconds)
	}
	return nil
}
