package command

import (
	"io"

	"github.com/spf13/cobra"

	"github.com/palisade-docs/quire/internal/tools/workload"
)

func (i *invocation) newAuditCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "audit",
		Short: "Check at one snapshot that every loaded file exists exactly once",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return i.runWithBackend(command.Context(), nil, func(backend workload.Backend) error {
				report, err := workload.Audit(command.Context(), backend)
				if err != nil {
					return err
				}
				return i.printResult(report, report.AuditOK, func(output io.Writer) { printAuditReport(output, report) })
			})
		},
	}
}
