// Command quire-s3 serves a Quire cluster over the S3 protocol. docs/s3.md describes it.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/palisade-docs/quire/internal/tools/s3gateway/command"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// A second signal ends the process without waiting for the requests in flight.
	context.AfterFunc(ctx, stop)
	os.Exit(command.Run(ctx, os.Args[1:], os.Stdout, os.Stderr))
}
