// Command postgres runs the standard benchmark on a PostgreSQL primary that has schema.sql.
// ../benchmark.sh starts the servers and this command.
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
	url             string
	isSerializable  bool
	connectionCount int32
	servers         driver.Servers
}

func main() {
	var o options
	program := command.Program{
		Name: "postgres-bench",
		RegisterFlags: func(flags *pflag.FlagSet) {
			flags.StringVar(&o.url, "url", "", "connection `URL` of the primary")
			flags.BoolVar(&o.isSerializable, "serializable", false, "use SERIALIZABLE instead of advisory folder locks")
			flags.Int32Var(&o.connectionCount, "connections", 100, "size of the connection pool")
			o.servers.RegisterFlags(flags)
		},
		Connect: func(ctx context.Context) (workload.Backend, func() error, error) {
			if o.url == "" || o.connectionCount < 1 {
				return nil, nil, fmt.Errorf("%w: --url is required, and --connections must be at least 1", command.ErrUsage)
			}
			b, err := connectBackend(ctx, o)
			if err != nil {
				return nil, nil, err
			}
			return b, b.closePools, nil
		},
	}
	program.RunProcess()
}
