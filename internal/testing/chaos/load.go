package chaos

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/base/release"
	"github.com/palisade-docs/quire/internal/rpc/transport"
	"github.com/palisade-docs/quire/internal/testing/history"
)

const (
	// defaultCallTimeout is short, so that faults leave many requests with an unknown outcome.
	defaultCallTimeout = 2 * time.Second
	// minOutcomeRetention is the least that a cluster with default settings guarantees.
	minOutcomeRetention = 30 * time.Minute
	// RecoveryTimeout is how long a cluster may take to commit again after its faults have ended.
	RecoveryTimeout = time.Minute
	pollInterval    = 20 * time.Millisecond
	// maxParallelResolveCount bounds the concurrent resolves of Finish.
	maxParallelResolveCount = 64
)

// ErrNoProgress is wrapped by the errors about a cluster that did not serve requests in time.
var ErrNoProgress = errors.New("no progress")

// Options configures a Load.
type Options struct {
	// Config reaches the cluster. Every second worker uses only one of its Endpoints.
	Config quire.Config
	// RunningNodeCount, unless it is 0, states that only the first Endpoints have a node at the start.
	RunningNodeCount int
	// WorkerCount is the number of concurrent clients. A quarter of them also search and watch.
	WorkerCount int
	Seed        uint64
	// ThinkTime is the mean delay between two actions of a worker.
	ThinkTime time.Duration
	// OmitsLargeBodies leaves out the bodies of more than one chunk, which dominate the stored bytes.
	OmitsLargeBodies bool
	// MaxSnapshotLifetime bounds the time for which a worker keeps a snapshot open. The default is 3 minutes.
	MaxSnapshotLifetime time.Duration
	// These are as in history.Header. OutcomeRetention defaults to 30 minutes.
	Prefix           string
	IsExclusive      bool
	IsRetained       bool
	SnapshotWindow   time.Duration
	OutcomeRetention time.Duration
	JournalRetention time.Duration
}

// Load is a set of workers that record one history.
type Load struct {
	options Options
	// runID keeps the ids of this Load apart from those of others on the same cluster.
	runID        string
	startVersion uint64
	recorder     *recorder
	pool         *transport.Pool
	// endpoints replace those of options.Config in new clients.
	endpoints []string
	// clients begins with one that uses all nodes.
	clients []*Client
	workers *lifetime.Group
	// cancelCalls ends the calls of the workers, which otherwise complete when workers stops.
	cancelCalls context.CancelFunc
}

// StartLoad starts the workers, which write their history to output. No key may exist under
// options.Prefix. The caller must call Close.
func StartLoad(ctx context.Context, output io.Writer, options Options) (*Load, error) {
	options.Config.Timeout = cmp.Or(options.Config.Timeout, defaultCallTimeout)
	pool, err := newPool(options.Config)
	if err != nil {
		return nil, err
	}
	l := &Load{
		options: options, endpoints: options.Config.Endpoints, runID: rand.Text()[:10], pool: pool, workers: lifetime.NewGroup(),
		recorder: &recorder{undecidedSnapshots: map[string]uint64{}},
	}
	ctx, l.cancelCalls = context.WithCancel(ctx)
	if err := l.startWorkers(ctx, output); err != nil {
		l.Close()
		return nil, err
	}
	return l, nil
}

func (l *Load) startWorkers(ctx context.Context, output io.Writer) error {
	options := l.options
	client, err := l.Connect(ctx, "main")
	if err != nil {
		return err
	}
	workers := make([]*worker, options.WorkerCount)
	for index := range workers {
		var addresses []string
		if index%2 == 1 {
			addresses = append(addresses, options.Config.Endpoints[index/2%cmp.Or(options.RunningNodeCount, len(options.Config.Endpoints))])
		}
		workers[index] = &worker{generator: newGenerator(options.Seed, uint64(index), options.Prefix), load: l, index: index}
		if workers[index].client, err = l.Connect(ctx, fmt.Sprintf("worker%d", index), addresses...); err != nil {
			return err
		}
	}
	if options.IsRetained {
		if _, err := client.store.SetRetention(ctx, options.Prefix, retentionDuration); err != nil {
			return err
		}
	}
	listing, err := client.store.List(ctx, options.Prefix, quire.Recursive(), quire.WithLimit(1))
	if err != nil {
		return err
	}
	if len(listing.Entries) > 0 {
		return fmt.Errorf("prefix %q already has key %q; a history must start with an empty prefix", options.Prefix, listing.Entries[0].Key)
	}
	// A token without the right to this call gets the weaker check.
	status, err := client.store.GetClusterStatus(ctx)
	isFinalized := err == nil && status.ClusterVersion >= int(release.ClusterVersion7)
	l.startVersion, l.recorder.newestVersion = listing.Version, listing.Version
	l.recorder.Writer = history.NewWriter(output, history.Header{
		Prefix: options.Prefix, StartVersion: listing.Version, IsExclusive: options.IsExclusive,
		SnapshotWindow: options.SnapshotWindow, OutcomeRetention: cmp.Or(options.OutcomeRetention, minOutcomeRetention),
		JournalRetention: options.JournalRetention, IsRetained: options.IsRetained, IgnoresWitnessOverwrites: isFinalized,
	})
	for _, worker := range workers {
		l.workers.Start(func(stopCtx context.Context) { worker.run(ctx, stopCtx) })
	}
	for index := 0; index*workersPerObserver < len(workers); index++ {
		newObserver := func(stream int) *worker {
			return &worker{generator: newGenerator(options.Seed, uint64(len(workers)+stream), options.Prefix), load: l, client: workers[index].client}
		}
		l.workers.Start(func(stopCtx context.Context) { newObserver(2*index).runSearches(ctx, stopCtx) })
		l.workers.Start(newObserver(2*index + 1).runWatches)
		if options.IsRetained {
			l.workers.Start(func(stopCtx context.Context) { newObserver(2*len(workers)+index).runPastReads(ctx, stopCtx) })
		}
	}
	if len(workers) > 0 {
		confirmer := &worker{generator: newGenerator(options.Seed, math.MaxUint64, options.Prefix), load: l, client: client}
		l.workers.Start(func(stopCtx context.Context) { confirmer.runConfirmations(ctx, stopCtx) })
	}
	return nil
}

// Connect returns a Client that records into this history, and that uses only the nodes at
// addresses if there are any. Close closes it. Connect is not safe for concurrent use.
func (l *Load) Connect(ctx context.Context, name string, addresses ...string) (*Client, error) {
	config := l.options.Config
	config.Endpoints = l.endpoints
	if len(addresses) > 0 {
		config.Endpoints, config.DisableDiscovery = addresses, true
		name += "@" + addresses[0]
	}
	store, err := quire.Connect(ctx, config)
	if err != nil {
		return nil, err
	}
	client := &Client{name: name, store: store, recorder: l.recorder}
	l.clients = append(l.clients, client)
	return client, nil
}

// setEndpoints replaces the addresses through which the first client and all later ones discover the cluster.
func (l *Load) setEndpoints(ctx context.Context, addresses []string) error {
	if slices.Equal(addresses, l.endpoints) {
		return nil
	}
	previous := l.endpoints
	l.endpoints = addresses
	client, err := l.Connect(ctx, "main")
	if err != nil {
		l.endpoints = previous
		return err
	}
	l.clients[0], l.clients[len(l.clients)-1] = client, l.clients[0]
	return nil
}

// RecordEvent adds a line of text to the history, and returns its time.
func (l *Load) RecordEvent(message string) time.Duration {
	return l.recorder.recordOperation(&history.Operation{Kind: history.KindEvent, Start: l.recorder.GetTime(), Message: message}, nil).End
}

// WaitForCommit waits until a transaction that was sent after this call has committed.
func (l *Load) WaitForCommit(ctx context.Context, timeout time.Duration) error {
	return retryUntilDone(ctx, timeout, "commit", func() *history.Operation {
		if commit := l.clients[0].Begin("", 0).Commit(ctx, NewPut(l.options.Prefix+"probe", nil)); !commit.IsCommitted() {
			return commit
		}
		return nil
	})
}

// GetCommitCount returns a number that rises while commits are acknowledged. A commit whose reply
// is overtaken by that of a later one is not counted.
func (l *Load) GetCommitCount() int {
	_, commitCount := l.recorder.getProgress()
	return commitCount
}

// HasConflict reports whether the reply to a commit has been an abort for a conflict.
func (l *Load) HasConflict() bool { return l.recorder.hasConflict.Load() }

// retryUntilDone calls attempt until it returns no failed operation.
func retryUntilDone(ctx context.Context, timeout time.Duration, goal string, attempt func() (failed *history.Operation)) error {
	for deadline := time.Now().Add(timeout); ; {
		failed := attempt()
		switch {
		case failed == nil:
			return nil
		case !lifetime.Sleep(ctx, pollInterval):
			return ctx.Err()
		case time.Now().After(deadline):
			return fmt.Errorf("%w: no successful %s within %v; the last %s of %s failed with %s: %s",
				ErrNoProgress, goal, timeout, failed.Kind, failed.Client, failed.Error, failed.Message)
		}
	}
}

// StopWorkers waits for the current action of each worker. Other clients remain usable.
func (l *Load) StopWorkers() { l.workers.Stop() }

// ResolveUndecided resolves every id without a known outcome. The workers must have stopped.
func (l *Load) ResolveUndecided(ctx context.Context) error {
	return retryUntilDone(ctx, RecoveryTimeout, "resolve", func() (failed *history.Operation) {
		for failed == nil {
			undecided := l.recorder.findUndecided(maxParallelResolveCount)
			if len(undecided) == 0 {
				break
			}
			var resolves sync.WaitGroup
			var once sync.Once
			for id, snapshot := range undecided {
				resolves.Go(func() {
					if resolve := l.clients[0].ResolveOutcome(ctx, id, snapshot); resolve.Outcome == nil {
						once.Do(func() { failed = resolve })
					}
				})
			}
			resolves.Wait()
		}
		return failed
	})
}

// Finish completes the history after the faults have ended: it stops the workers, commits once
// more, resolves the unknown outcomes, and searches and reads the whole store. It repeats that read
// through each node of addresses, since a node answers from its own replicas.
func (l *Load) Finish(ctx context.Context, addresses ...string) error {
	l.StopWorkers()
	err := l.WaitForCommit(ctx, RecoveryTimeout)
	if err == nil {
		err = l.ResolveUndecided(ctx)
	}
	if err == nil {
		err = l.ReadAllObjects(ctx)
	}
	for index := 0; err == nil && index < len(addresses); index++ {
		err = l.ReadAllObjects(ctx, addresses[index])
	}
	if err == nil {
		err = l.SearchAllObjects(ctx, RecoveryTimeout)
	}
	return errors.Join(err, l.recorder.Flush())
}

// ReadAllObjects reads every key and body, through the nodes at addresses if there are any.
func (l *Load) ReadAllObjects(ctx context.Context, addresses ...string) error {
	var client *Client
	return retryUntilDone(ctx, RecoveryTimeout, "final read", func() *history.Operation {
		if client == nil {
			var err error
			if client, err = l.Connect(ctx, "final", addresses...); err != nil {
				failed := &history.Operation{Kind: history.KindFinalRead, Client: fmt.Sprint(addresses)}
				setError(failed, err)
				return failed
			}
		}
		if read := client.readAllObjects(ctx, l.options.Prefix, l.options.IsRetained); read.Error != "" {
			return read
		}
		return nil
	})
}

// Close stops the workers, closes the clients and flushes the history.
func (l *Load) Close() {
	l.cancelCalls()
	l.StopWorkers()
	for _, client := range l.clients {
		_ = client.store.Close()
	}
	l.pool.Close()
	if l.recorder.Writer != nil {
		_ = l.recorder.Flush() // Only an unfinished history has anything left to write.
	}
}
