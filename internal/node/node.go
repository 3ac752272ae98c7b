package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/palisade-docs/quire/internal/base/heapsize"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/base/release"
	"github.com/palisade-docs/quire/internal/cluster/controller"
	"github.com/palisade-docs/quire/internal/cluster/heartbeat"
	"github.com/palisade-docs/quire/internal/cluster/membership"
	"github.com/palisade-docs/quire/internal/cluster/statistics"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/data/blob"
	"github.com/palisade-docs/quire/internal/data/collector"
	"github.com/palisade-docs/quire/internal/gateway/publicapi"
	"github.com/palisade-docs/quire/internal/ordering/consensus/logstore"
	"github.com/palisade-docs/quire/internal/rpc/auth"
	"github.com/palisade-docs/quire/internal/rpc/connectionlimit"
	"github.com/palisade-docs/quire/internal/rpc/transport"
	"github.com/palisade-docs/quire/internal/storage/disk"
	"github.com/palisade-docs/quire/internal/storage/durable"
)

// CallerHeader carries the advertised address of the node that opens a peer connection. It lets a
// fault-injecting proxy tell links apart, and no node reads it.
const CallerHeader = "Quire-Caller-Address"

// Node is a running server.
type Node struct {
	config   Config
	registry *prometheus.Registry
	// keyring is nil without a cluster key.
	keyring        *auth.Keyring
	keyPolicyEpoch atomic.Uint64
	peerServer     *transport.Server
	public         *publicapi.Server
	member         *membership.Member
	// discovery is nil until the node has an identity.
	discovery *membership.Discovery
	// voter is nil until the node has that role.
	voter     atomic.Pointer[voter]
	witnesses controller.Witnesses
	// holder is nil until the storage is open.
	holder atomic.Pointer[blob.Holder]
	// view is stored once heartbeats is set.
	heartbeats *heartbeat.Sender
	view       atomic.Pointer[topology.View]
	isStopping atomic.Bool
	// aggregator is nil until the components have started.
	aggregator atomic.Pointer[statistics.Aggregator]
	// collector is nil until the components have started.
	collector atomic.Pointer[collector.Collector]
	// voterDamage receives at most one error from each run of the voter.
	voterDamage chan error
	// hasStoppedVoter is set once a voter of this process has stopped, and may have lost state.
	hasStoppedVoter bool
	// isCertifierInvalid is set if the quarantined state has failed a check that its checksums may not repeat.
	isCertifierInvalid bool
	// logPatches is consensus.Config.Patches for the next start of the voter.
	logPatches  logstore.Patches
	replicaGate replicaGate
	// droppedHistorySignal reports a new dropped history.
	droppedHistorySignal lifetime.Signal
	// mismatchLogTime is nil until an incompatible peer has been reported.
	mismatchLogTime atomic.Pointer[time.Time]
	anonymous       connectionlimit.AnonymousConnections
	responses       responseBudgets
	// disk is config.FS.
	disk *disk.Guard
	// tasks holds the goroutine that starts the components and then follows the map.
	tasks      *lifetime.Group
	httpServer *http.Server
	// stopServing closes the port and waits for the calls in progress.
	stopServing func()
	// closers run in reverse order, after tasks has stopped.
	closers []func() error

	failure     context.Context
	recordError context.CancelCauseFunc
	stopOnce    sync.Once
	stopError   error
}

// Start locks the data directory and serves the port. The node's components start in the
// background, as soon as the directory has an identity.
func Start(config Config) (*Node, error) {
	if err := config.openListener(); err != nil {
		return nil, err
	}
	n := &Node{config: config, registry: newRegistry(), tasks: lifetime.NewGroup(), voterDamage: make(chan error, 1), droppedHistorySignal: lifetime.NewSignal()}
	n.stopServing = func() { _ = config.Listener.Close() }
	n.failure, n.recordError = context.WithCancelCause(context.Background())
	n.registerNodeMetrics()
	n.disk = disk.NewGuard(disk.Config{FS: config.FS, Directory: config.DataDirectory, Logger: n.config.Logger, OnFatal: n.recordError})
	n.config.FS = n.disk
	if err := n.openDirectoryAndServe(); err != nil {
		return nil, errors.Join(err, n.Halt())
	}
	n.tasks.Start(func(ctx context.Context) {
		if err := n.runMember(ctx); err != nil && ctx.Err() == nil {
			n.recordError(err)
		}
	})
	return n, nil
}

func (n *Node) openDirectoryAndServe() error {
	config := &n.config
	if err := membership.CheckDirectory(membership.Config{FS: config.FS, Directory: config.DataDirectory, Support: config.Support}); err != nil {
		return err
	}
	if err := durable.MakeDirectory(config.FS, config.DataDirectory); err != nil {
		return fmt.Errorf("create data directory %s: %w", config.DataDirectory, err)
	}
	lock, err := config.FS.Lock(n.getPath("LOCK"))
	if errors.Is(err, syscall.EIO) {
		// A replacement of the file would not exclude a process that has locked it.
		return fmt.Errorf("the lock file is unreadable; delete it if no other process uses %s: %w", config.DataDirectory, err)
	} else if err != nil {
		return fmt.Errorf("data directory %s is in use by another process: %w", config.DataDirectory, err)
	}
	n.closers = append(n.closers, lock.Close)
	n.disk.StartMonitoring()

	memoryBytes := cmp.Or(config.MemoryBytes, heapsize.GetMemoryLimit())
	n.peerServer = transport.NewServer(config.Logger)
	n.peerServer.SetPeerMemory(memoryBytes)
	n.member, err = membership.Open(membership.Config{
		FS: config.FS, Directory: config.DataDirectory, VoterDirectory: n.getPath(voterDirectory), Seeds: config.Seeds, Server: n.peerServer, Pool: n.newPool(), Logger: config.Logger,
		Node:    &topologypb.Node{Address: config.AdvertiseAddress, Host: config.Host, Zone: config.Zone, DeclaredRole: config.Role, BootId: config.BootID},
		Support: config.Support, GetAppliedMap: n.getAppliedMap, GetAppliedVersion: n.getAppliedVersion, ReadUnappliedLog: n.readUnappliedLog, OnFatal: n.recordError,
		PreserveHistory: n.preserveRunningHistory, HasSeenCommit: n.hasSeenCommit,
		GetActiveKey: n.getActiveKey, InitialClusterVersion: config.InitialClusterVersion,
	})
	if err != nil {
		return err
	}
	n.peerServer.SetSupport(n.member.GetSupport)
	if n.member.IsFirstStart {
		if err := n.checkDirectoryIsEmpty(); err != nil {
			return err
		}
		config.Logger.Info("the data directory is empty; waiting for cluster init or for a seed", "address", config.AdvertiseAddress, "seeds", config.Seeds)
	}
	if err := n.enforceKeyRequirement(); err != nil {
		return err
	}
	n.responses = newResponseBudgets(memoryBytes)
	serverTLS, err := n.openKeyring()
	if err != nil {
		return err
	}
	n.public = publicapi.NewServer(publicapi.Config{
		Logger: config.Logger, Metrics: n.registry, Tracer: config.Tracer, MemoryBytes: memoryBytes, InitCluster: n.member.InitCluster,
	})
	n.public.SetSupport(n.member.GetSupport)
	n.peerServer.SetResponseAdmission(n.public.AdmitPeerCall)
	n.stopServing = n.serveHTTP(serverTLS)
	return nil
}

// checkDirectoryIsEmpty keeps a new identity from inheriting the data of a lost one.
func (n *Node) checkDirectoryIsEmpty() error {
	names, err := n.config.FS.List(n.config.DataDirectory)
	for _, name := range stateDirectories {
		if slices.Contains(names, name) {
			return fmt.Errorf("data directory %s has %q but no identity file; empty it to let this node join as a new member", n.config.DataDirectory, name)
		}
	}
	return err
}

func (n *Node) newPool() *transport.Pool {
	pool := transport.NewPool(transport.PoolConfig{
		Dial: n.config.Dial, GetTLS: n.getPeerTLS, Path: transport.PeerPath, Local: n.peerServer, LocalAddress: n.config.AdvertiseAddress,
		Header: http.Header{CallerHeader: {n.config.AdvertiseAddress}}, UpdateHeader: func(header http.Header) { n.member.AddLineageHeader(header) },
		GetSupport: func() release.Support { return n.member.GetSupport() }, OnMismatch: n.logReleaseMismatch,
		MemoryBytes: cmp.Or(n.config.MemoryBytes, heapsize.GetMemoryLimit()),
	})
	n.deferClose(pool.Close)
	return pool
}

func (n *Node) getPath(elements ...string) string {
	return n.config.FS.PathJoin(append([]string{n.config.DataDirectory}, elements...)...)
}

func (n *Node) deferClose(closeComponent func()) {
	n.closers = append(n.closers, func() error {
		closeComponent()
		return nil
	})
}

// GetAddress returns the advertised address.
func (n *Node) GetAddress() string { return n.config.AdvertiseAddress }

// Done is closed when the node has failed. The caller must then call Close.
func (n *Node) Done() <-chan struct{} { return n.failure.Done() }

// Err returns the failure that closed Done, or nil.
func (n *Node) Err() error { return context.Cause(n.failure) }

// Halt stops the node without a handover. Repeated calls return the first result.
func (n *Node) Halt() error {
	n.stopOnce.Do(func() {
		n.disk.Stop()
		n.tasks.Stop()
		n.stopServing()
		for _, closeComponent := range slices.Backward(n.closers) {
			n.stopError = errors.Join(n.stopError, closeComponent())
		}
	})
	return n.stopError
}
