package command

import (
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/spf13/cobra"

	"github.com/palisade-docs/quire/internal/tools/workload/hostagent"
)

func (i *invocation) newAgentCommand() *cobra.Command {
	var isNetworkOnly bool
	command := &cobra.Command{
		Use:   "agent HOST:PORT DIRECTORY",
		Short: "Publish this host's counters for run --agent, and the reports in a directory, without authentication",
		Args:  cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			if arguments[0] == "" || arguments[1] == "" {
				return errors.New("the address and the directory must not be empty")
			}
			i.isValidated = true
			server := &http.Server{Addr: arguments[0], Handler: hostagent.NewHandler(arguments[1], isNetworkOnly), ReadHeaderTimeout: 10 * time.Second}
			defer context.AfterFunc(command.Context(), func() { _ = server.Close() })()
			if err := server.ListenAndServe(); !errors.Is(err, http.ErrServerClosed) {
				return err
			}
			return nil
		},
	}
	command.Flags().BoolVar(&isNetworkOnly, "network-only", false, "omit the CPU counters, for hosts that share a kernel")
	return command
}

func (i *invocation) newSampleCommand() *cobra.Command {
	var peer string
	command := &cobra.Command{
		Use:   "sample",
		Short: "Print this host's CPU, disk and network counters each second, until a signal",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			i.isValidated = true
			var interfaceName string
			if peer != "" {
				if interfaceName, err = hostagent.FindRouteInterface(peer); err != nil {
					return err
				}
			}
			return hostagent.WriteSamples(command.Context(), i.stdout, interfaceName)
		},
	}
	command.Flags().StringVar(&peer, "peer", "", "count only the interface that leads to `HOST` (default: all)")
	return command
}
