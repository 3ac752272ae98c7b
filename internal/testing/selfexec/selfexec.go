// Package selfexec lets a test binary stand in for the quire program.
package selfexec

import (
	"os"
	"strings"

	"github.com/palisade-docs/quire/internal/tools/cli"
)

// RunSubcommand runs the quire command and exits, unless the process has no argument or starts with a flag.
// It must cover every subcommand: a server starts its own executable again, which would otherwise run the tests.
func RunSubcommand() {
	if len(os.Args) > 1 && !strings.HasPrefix(os.Args[1], "-") {
		os.Exit(cli.Run(cli.NewSignalContext(), os.Args[1:], os.Stdin, os.Stdout, os.Stderr))
	}
}
