package command

import (
	"encoding/json"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/palisade-docs/quire/internal/tools/workload"
)

func (i *invocation) newMergeCommand() *cobra.Command {
	var includesTimeline bool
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
			printSeconds := printCompactTimeline
			if includesTimeline {
				printSeconds = printTimeline
			}
			return i.printResult(report, report.AuditOK, func(output io.Writer) {
				printSummary(output, report)
				printSeconds(output, report.Timeline)
			})
		},
	}
	command.Flags().BoolVar(&includesTimeline, "timeline", false, "print a table row for each second")
	return command
}
