package demo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/tools/devcluster"
)

const (
	nodeCount       = 3
	folderCount     = 32
	commitsPerPhase = 1000
	// clientTimeout outlasts an election on a slow machine.
	clientTimeout = 30 * time.Second
)

type demo struct {
	output  io.Writer
	cluster *devcluster.Cluster
	client  *quire.Client
	folders [folderCount]folder
	// acknowledgedCounts holds the number of folder transactions that succeeded, for each folder.
	acknowledgedCounts [folderCount]atomic.Int64
	// initialSnapshot follows the creation of the files and precedes every move.
	initialSnapshot *quire.Snapshot
}

// Run shows the demo on output. binary is the quire executable.
func Run(ctx context.Context, binary string, output io.Writer) (err error) {
	directory, err := os.MkdirTemp("", "quire-demo-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()

	d := &demo{output: output}
	fmt.Fprintf(output, "Start %d node processes in %s\n", nodeCount, directory)
	if d.cluster, err = devcluster.Start(ctx, devcluster.Options{Binary: binary, Directory: directory, NodeCount: nodeCount}); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, d.cluster.Close()) }()
	for _, node := range d.cluster.GetNodes() {
		d.printLine("node %d: %s, pid %d", node.ID, node.Endpoint, node.PID)
	}
	if d.client, err = quire.Connect(ctx, quire.Config{Endpoints: d.cluster.GetEndpoints(), Timeout: clientTimeout}); err != nil {
		return err
	}
	defer d.client.Close()
	return d.runSteps(ctx)
}

func (d *demo) runSteps(ctx context.Context) error {
	steps := []struct {
		title string
		run   func(context.Context) error
	}{
		{"Store the documents", d.createFolders},
		{"Run one folder transaction: list a folder, move six files, rewrite its manifest", d.showTransaction},
		{fmt.Sprintf("Run folder transactions from %d concurrent clients", loadClientCount), d.showLoad},
		{"Search by text, path and prefix", d.showSearch},
		{"Kill the leader while the clients run", d.showLeaderFailure},
		{"Check the results on the two remaining nodes", d.verifyResults},
	}
	defer func() {
		if d.initialSnapshot != nil {
			d.initialSnapshot.Close()
		}
	}()
	for _, step := range steps {
		fmt.Fprintf(d.output, "\n%s\n", step.title)
		if err := step.run(ctx); err != nil {
			return fmt.Errorf("step %q: %w", step.title, err)
		}
	}
	fmt.Fprintln(d.output, "\nAll checks passed. The temporary cluster is now removed; `quire dev` starts one that stays.")
	return nil
}

func (d *demo) printLine(format string, arguments ...any) {
	fmt.Fprintf(d.output, "  "+format+"\n", arguments...)
}

func (d *demo) createFolders(ctx context.Context) (err error) {
	for index := range d.folders {
		d.folders[index] = folder{prefix: fmt.Sprintf("acme/team-%02d/", index)}
		if _, err := d.client.Transact(ctx, d.folders[index].createFiles); err != nil {
			return err
		}
	}
	if d.initialSnapshot, err = d.client.Snapshot(ctx); err != nil {
		return err
	}
	d.printLine("%d folders with %d files of %d bytes each, at version %d", folderCount, filesPerFolder, fileBytes, d.initialSnapshot.Version())
	return nil
}

func (d *demo) showTransaction(ctx context.Context) error {
	if err := d.printFolder(ctx, d.folders[0]); err != nil {
		return err
	}
	if _, err := d.runFolderTransaction(ctx, 0); err != nil {
		return err
	}
	return d.printFolder(ctx, d.folders[0])
}

func (d *demo) printFolder(ctx context.Context, f folder) error {
	state, err := d.client.Read(ctx, quire.Reads{Gets: []string{f.getManifestKey()}, Lists: []string{f.getInboxPrefix(), f.getArchivePrefix()}})
	if err != nil {
		return err
	}
	content, err := f.parseManifest(state.Gets[0])
	if err != nil {
		return err
	}
	d.printLine("version %d: %s has %d files, %s has %d, and the manifest says %d", state.Version,
		f.getInboxPrefix(), len(state.Lists[0].Entries), f.getArchivePrefix(), len(state.Lists[1].Entries), content.InboxFiles)
	return nil
}

func (d *demo) showLoad(ctx context.Context) error {
	result, err := d.runLoad(ctx, commitsPerPhase, nil)
	if err != nil {
		return err
	}
	d.printLine("%d commits in %s; %d conflicts were retried", result.commitCount, result.duration.Round(time.Millisecond), result.retryCount)
	return nil
}

func (d *demo) showLeaderFailure(ctx context.Context) error {
	result, err := d.runLoad(ctx, commitsPerPhase, func() error { return d.killLeader(ctx) })
	if err != nil {
		return err
	}
	status, err := d.client.GetClusterStatus(ctx)
	if err != nil {
		return err
	}
	d.printLine("node %d is the new leader", status.Leader)
	d.printLine("%d commits and no error; the slowest transaction took %s", result.commitCount, result.maxLatency.Round(time.Millisecond))
	return nil
}

func (d *demo) killLeader(ctx context.Context) error {
	status, err := d.client.GetClusterStatus(ctx)
	if err != nil {
		return err
	}
	nodes := d.cluster.GetNodes()
	index := slices.IndexFunc(nodes, func(node devcluster.NodeInfo) bool { return node.ID == status.Leader })
	if err := d.cluster.Kill(index); err != nil {
		return err
	}
	d.printLine("sent SIGKILL to node %d, pid %d", status.Leader, nodes[index].PID)
	return nil
}

func (d *demo) verifyResults(ctx context.Context) error {
	latest, err := d.client.Snapshot(ctx)
	if err != nil {
		return err
	}
	defer latest.Close()
	var totalCount int64
	for index, f := range d.folders {
		acknowledgedCount := d.acknowledgedCounts[index].Load()
		totalCount += acknowledgedCount
		if err := errors.Join(verifyFolder(ctx, latest, f, acknowledgedCount), verifyFolder(ctx, d.initialSnapshot, f, 0)); err != nil {
			return err
		}
	}
	d.printLine("ok: each of the %d files exists exactly once, with its original bytes", folderCount*filesPerFolder)
	d.printLine("ok: each of the %d manifests matches its folder", folderCount)
	d.printLine("ok: each of the %d acknowledged transactions was applied exactly once", totalCount)
	d.printLine("ok: a read at version %d still shows the folders before any move", d.initialSnapshot.Version())
	return nil
}

func verifyFolder(ctx context.Context, snapshot *quire.Snapshot, f folder, expectedTransactions int64) error {
	content, err := f.verifyFiles(ctx, snapshot)
	if err == nil && content.Transactions != expectedTransactions {
		err = fmt.Errorf("%s counts %d transactions; expected %d", f.getManifestKey(), content.Transactions, expectedTransactions)
	}
	if err != nil {
		return fmt.Errorf("at version %d: %w", snapshot.Version(), err)
	}
	return nil
}
