// Command quire-bench loads, runs and audits the standard benchmark on a Quire cluster.
// docs/benchmark.md describes the method.
package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/pflag"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/tools/clientflags"
	"github.com/palisade-docs/quire/internal/tools/workload"
	"github.com/palisade-docs/quire/internal/tools/workload/command"
	"github.com/palisade-docs/quire/internal/tools/workload/quirebackend"
)

func main() {
	var connection *clientflags.Flags
	program := command.Program{
		Name: "quire-bench",
		RegisterFlags: func(flags *pflag.FlagSet) {
			connection = clientflags.Register(flags)
		},
		Connect: func(ctx context.Context) (workload.Backend, func() error, error) {
			config, err := connection.BuildConfig()
			if errors.Is(err, clientflags.ErrInvalidValue) {
				err = fmt.Errorf("%w: %w", command.ErrUsage, err)
			}
			if err != nil {
				return nil, nil, err
			}
			client, err := quire.Connect(ctx, config)
			if err != nil {
				return nil, nil, err
			}
			backend, err := quirebackend.NewMonitored(client, config)
			if err != nil {
				return nil, nil, errors.Join(err, client.Close())
			}
			return backend, client.Close, nil
		},
	}
	program.RunProcess()
}
