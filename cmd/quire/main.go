// Command quire is the Quire server, the local development cluster and the command-line client.
// docs/cli.md is its reference.
package main

import (
	"os"

	"github.com/palisade-docs/quire/internal/base/scheduler"
	"github.com/palisade-docs/quire/internal/tools/cli"
)

func init() {
	if len(os.Args) > 1 && os.Args[1] == "server" {
		scheduler.LimitMonitorPolling()
	}
}

func main() {
	os.Exit(cli.Run(cli.NewSignalContext(), os.Args[1:], os.Stdin, os.Stdout, os.Stderr))
}
