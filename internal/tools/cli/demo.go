package cli

import (
	"os"

	"github.com/spf13/cobra"

	"github.com/palisade-docs/quire/internal/tools/cli/demo"
)

func (inv *invocation) newDemoCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "demo",
		Short: "Run transactions on a temporary cluster, kill its leader and check the results",
		Args:  expectArguments(),
		RunE: func(command *cobra.Command, _ []string) error {
			binary, err := os.Executable()
			if err != nil {
				return err
			}
			if err := demo.Run(command.Context(), binary, inv.stdout); err != nil {
				return &annotatedError{error: err, hasManyRequests: true}
			}
			return nil
		},
	}
}
