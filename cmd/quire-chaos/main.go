// Command quire-chaos runs clients against a Quire cluster under faults, and checks their history.
// docs/testing.md is its reference.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/palisade-docs/quire/internal/base/logging"
	"github.com/palisade-docs/quire/internal/testing/chaos/command"
)

func main() {
	logging.HandleBrokenPipes()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// A second signal ends the process without stopping the nodes gracefully.
	context.AfterFunc(ctx, stop)
	os.Exit(command.Run(ctx, os.Args[1:], os.Stdout, os.Stderr))
}
