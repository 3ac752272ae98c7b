package command

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/testing/chaos"
	"github.com/palisade-docs/quire/internal/tools/clientflags"
)

const maxClientCount = 1000

// loadFlags holds the flags that `run` and `record` share.
type loadFlags struct {
	options  chaos.Options
	duration time.Duration
}

func (f *loadFlags) registerFlags(flags *pflag.FlagSet) {
	flags.DurationVar(&f.duration, "duration", 30*time.Second, "`DURATION` of the load")
	flags.Uint64Var(&f.options.Seed, "seed", 0, "`SEED` of the clients and the faults (default random)")
	flags.IntVar(&f.options.WorkerCount, "clients", 12, "`COUNT` of concurrent clients")
	flags.DurationVar(&f.options.ThinkTime, "think-time", 2*time.Millisecond, "mean `DURATION` between two actions of a client")
	flags.BoolVar(&f.options.IsRetained, "retention", false, "set a retention, and read the whole past too")
}

// resolveValues validates the flags, and draws a seed if none was given.
func (f *loadFlags) resolveValues(flags *pflag.FlagSet) error {
	switch {
	case f.duration <= 0:
		return fmt.Errorf("--duration %v is not positive", f.duration)
	case f.options.ThinkTime < 0 || f.options.ThinkTime > time.Minute:
		return fmt.Errorf("--think-time %v is outside 0 to %v", f.options.ThinkTime, time.Minute)
	case f.options.WorkerCount < 1 || f.options.WorkerCount > maxClientCount:
		return fmt.Errorf("--clients %d is outside 1 to %d", f.options.WorkerCount, maxClientCount)
	case !flags.Changed("seed"):
		f.options.Seed = uint64(rand.Uint32())
	}
	return nil
}

func (inv *invocation) newRecordCommand() *cobra.Command {
	var load loadFlags
	var outputPath string
	command := &cobra.Command{
		Use: "record --prefix P", Short: "Run only the clients, against an existing cluster, and check their history", Args: cobra.NoArgs,
		Long: "Run only the clients, against an existing cluster, and check their history.\n\n" +
			"Faults come from outside, and must end within a minute after --duration. The keys under --prefix stay in the store.",
	}
	flags := command.Flags()
	load.registerFlags(flags)
	connection := clientflags.Register(flags)
	flags.StringVar(&load.options.Prefix, "prefix", "", "`PREFIX` of all keys; it must have no keys, and no other client may write under it (required)")
	flags.BoolVar(&load.options.IsExclusive, "exclusive", false, "no other client commits, so check that versions are dense")
	flags.StringVar(&outputPath, "output", "history.jsonl", "new `FILE` for the history")
	_ = command.MarkFlagRequired("prefix")
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		if err := load.resolveValues(flags); err != nil {
			return err
		}
		inv.result = &result{Seed: load.options.Seed}
		if load.options.Config, err = connection.BuildConfig(); err != nil {
			return err
		}
		ctx := command.Context()
		return inv.recordAndCheck(ctx, outputPath, load.options, func(running *chaos.Load) error {
			fmt.Fprintf(inv.stderr, "Recording for %v with seed %d to %s\n", load.duration, load.options.Seed, outputPath)
			lifetime.Sleep(ctx, load.duration)
			return running.Finish(ctx)
		})
	}
	return command
}

// recordAndCheck starts a load, lets drive finish it, and checks the history even if drive fails.
func (inv *invocation) recordAndCheck(ctx context.Context, path string, options chaos.Options, drive func(*chaos.Load) error) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	if err != nil {
		return err
	}
	load, err := chaos.StartLoad(ctx, file, options)
	if err != nil {
		return errors.Join(err, file.Close(), os.Remove(path))
	}
	inv.result.HistoryFile = path
	err = drive(load)
	load.Close()
	if err = errors.Join(err, file.Close()); ctx.Err() != nil {
		return fmt.Errorf("interrupted; %s is incomplete", path)
	}
	return errors.Join(err, inv.checkHistory())
}
