package command

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/testing/chaos"
	"github.com/palisade-docs/quire/internal/testing/chaos/processcluster"
	"github.com/palisade-docs/quire/internal/tools/devcluster"
)

const (
	// The windows are short, so that snapshots expire and history is reclaimed within one run.
	conflictWindow = 5 * time.Second
	readWindow     = 10 * time.Second
	pinDelay       = 2 * time.Second

	serverPackage = "github.com/palisade-docs/quire/cmd/quire"
)

// runFlags holds the flags of `run`.
type runFlags struct {
	loadFlags
	nodeCount  int
	faultNames []string
	binary     string
	isKept     bool
}

func (inv *invocation) newRunCommand() *cobra.Command {
	var values runFlags
	command := &cobra.Command{
		Use: "run", Short: "Start a local cluster, inject faults under load, and check the history", Args: cobra.NoArgs,
		Long: "Start a local cluster, inject faults under load, and check the history.\n\n" +
			"It fails on a violation, if commits do not resume after a fault, or if a node exits by itself.\n" +
			"The data, logs and history are in a new temporary directory, which a failed run keeps.",
	}
	flags := command.Flags()
	values.registerFlags(flags)
	flags.IntVar(&values.nodeCount, "nodes", 3, "`COUNT` of node processes")
	flags.StringSliceVar(&values.faultNames, "faults", []string{"kill", "pause", "partition"},
		"`KINDS` of faults: kill, pause, partition, outage-with-disk-loss, index-drop, index-rebuild, index-file-loss, or none")
	flags.StringVar(&values.binary, "binary", "", "quire executable `FILE` (default: the one beside this program or in $PATH, or else built from the current module)")
	flags.BoolVar(&values.isKept, "keep", false, "keep the directory of a run that passes")
	command.RunE = func(command *cobra.Command, _ []string) error {
		kinds, err := parseFaultKinds(values.faultNames)
		if err := errors.Join(err, values.resolveValues(flags)); err != nil {
			return err
		}
		if values.nodeCount < 1 || values.nodeCount > devcluster.MaxNodeCount {
			return fmt.Errorf("--nodes %d is outside 1 to %d", values.nodeCount, devcluster.MaxNodeCount)
		}
		inv.result = &result{Seed: values.options.Seed}
		directory, err := os.MkdirTemp("", "quire-chaos-")
		if err != nil {
			return err
		}
		err = inv.runCluster(command.Context(), directory, values, kinds)
		if values.isKept || command.Context().Err() == nil && (err != nil || inv.result.ViolationCount > 0) {
			fmt.Fprintf(inv.stderr, "The data, logs and history of seed %d are in %s\n", values.options.Seed, directory)
			return err
		}
		inv.result.HistoryFile = ""
		return errors.Join(err, os.RemoveAll(directory))
	}
	return command
}

func parseFaultKinds(names []string) ([]chaos.FaultKind, error) {
	if slices.Equal(names, []string{"none"}) {
		return nil, nil
	}
	var kinds []chaos.FaultKind
	supported := []chaos.FaultKind{
		chaos.FaultKill, chaos.FaultPause, chaos.FaultPartition, chaos.FaultOutageWithDiskLoss,
		chaos.FaultIndexDrop, chaos.FaultIndexRebuild, chaos.FaultIndexFileLoss,
	}
	for _, name := range names {
		kind := chaos.FaultKind(name)
		if !slices.Contains(supported, kind) {
			return nil, fmt.Errorf("--faults has %q; expected none, or any of %v", name, supported)
		}
		kinds = append(kinds, kind)
	}
	return kinds, nil
}

func (inv *invocation) runCluster(ctx context.Context, directory string, values runFlags, kinds []chaos.FaultKind) (err error) {
	if values.binary == "" {
		if values.binary, err = findBinary(ctx, directory); err != nil {
			return err
		}
	}
	fmt.Fprintf(inv.stderr, "Running %s with seed %d; node index i logs to node-<i+1>.log\n", values.binary, values.options.Seed)
	cluster, err := processcluster.Start(ctx, devcluster.Options{
		Binary: values.binary, Directory: directory, NodeCount: values.nodeCount, Progress: inv.stderr,
		Init: quire.InitOptions{ConflictWindow: conflictWindow, ReadWindow: readWindow},
	})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, cluster.Close()) }()
	options := values.options
	options.Config, options.IsExclusive, options.SnapshotWindow = cluster.GetClientConfig(), true, conflictWindow
	options.Config.PinDelay = pinDelay
	return inv.recordAndCheck(ctx, filepath.Join(directory, "history.jsonl"), options, func(load *chaos.Load) (err error) {
		schedule := chaos.Schedule{Seed: options.Seed, Kinds: kinds, Duration: values.duration, Progress: inv.stderr}
		if inv.result.Faults, err = chaos.InjectFaults(ctx, cluster, load, schedule); err == nil {
			err = load.Finish(ctx, options.Config.Endpoints...)
		}
		return errors.Join(err, cluster.CheckAllRunning())
	})
}

// findBinary returns the path of a quire executable, which it builds in directory if there is none.
func findBinary(ctx context.Context, directory string) (string, error) {
	if executable, err := os.Executable(); err == nil {
		if path, err := exec.LookPath(filepath.Join(filepath.Dir(executable), "quire")); err == nil {
			return path, nil
		}
	}
	if path, err := exec.LookPath("quire"); err == nil {
		return path, nil
	}
	path := filepath.Join(directory, "quire")
	if output, err := exec.CommandContext(ctx, "go", "build", "-o", path, serverPackage).CombinedOutput(); err != nil {
		return "", fmt.Errorf("no quire executable was found, and building %s failed (%w); pass --binary\n%s", serverPackage, err, output)
	}
	return path, nil
}
