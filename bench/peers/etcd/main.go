// Command etcd runs the standard benchmark on an etcd cluster. ../benchmark.sh starts the servers
// and this command.
package main

import (
	"context"
	"fmt"

	"github.com/spf13/pflag"

	"github.com/palisade-docs/quire/bench/peers/internal/driver"
	"github.com/palisade-docs/quire/internal/tools/workload"
	"github.com/palisade-docs/quire/internal/tools/workload/command"
)

type options struct {
	endpoints []string
	servers   driver.Servers
}

func main() {
	var o options
	program := command.Program{
		Name: "etcd-bench",
		RegisterFlags: func(flags *pflag.FlagSet) {
			flags.StringSliceVar(&o.endpoints, "endpoints", nil, "client `HOST:PORT` of each member")
			o.servers.RegisterFlags(flags)
		},
		Connect: func(ctx context.Context) (workload.Backend, func() error, error) {
			if len(o.endpoints) == 0 {
				return nil, nil, fmt.Errorf("%w: --endpoints is required", command.ErrUsage)
			}
			b, err := connectBackend(ctx, o)
			if err != nil {
				return nil, nil, err
			}
			return b, b.closeClients, nil
		},
	}
	program.RunProcess()
}
