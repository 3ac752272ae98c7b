package cli

import (
	"github.com/spf13/cobra"

	"github.com/palisade-docs/quire/internal/index/extraction/subprocess"
)

const extractorCommandName = "text-extractor"

// newExtractorCommand returns the command that a server runs as its child.
func (inv *invocation) newExtractorCommand() *cobra.Command {
	return &cobra.Command{
		Use: extractorCommandName, Hidden: true, Args: cobra.NoArgs,
		Run: func(*cobra.Command, []string) { subprocess.Serve(inv.stdin, inv.stdout) },
	}
}
