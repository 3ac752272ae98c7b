package consensus

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3"

	"github.com/palisade-docs/quire/internal/base/clock"
	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/base/release"
	"github.com/palisade-docs/quire/internal/cluster/environment"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/ordering/consensus/consensuspb"
	"github.com/palisade-docs/quire/internal/ordering/consensus/logstore"
	"github.com/palisade-docs/quire/internal/storage/disk"
)

const (
	// MaxProposalBytes bounds the data of one proposal.
	MaxProposalBytes = logstore.MaxEntryBytes

	// Timeouts are counted in ticks (ticker.go), and adapt to measured delays (electiontimer.go).
	tickInterval   = 30 * time.Millisecond
	heartbeatTicks = 2

	maxMessageBytes     = 1 << 20
	maxInflightMessages = 4096
	maxInflightBytes    = 16 << 20
	// maxBacklogBytes bounds both the unsynced entries and a leader's unapplied ones.
	maxBacklogBytes = 128 << 20
)

// ErrCompacted reports an entry that a checkpoint has replaced, or that is not committed yet.
var ErrCompacted = errors.New("log entry is compacted or not committed")

var errStopped = errcode.New(errcode.NotLeader, "the consensus node has stopped")

// StateMachine is the replicated state.
type StateMachine interface {
	// Prepare gets each proposal when it enters the log, which may later replace it. It must not block.
	Prepare(index uint64, data []byte)
	// SetEntryTerm precedes each Apply, with the term of its entry.
	SetEntryTerm(term uint64)
	// Apply gets each committed proposal in log order from one goroutine. data is immutable and may be
	// retained. The result goes to the local proposer, if any. An error is fatal.
	Apply(index uint64, data []byte) (result any, err error)
	// GetCheckpointIndex returns the index above which the machine needs the entries again after a
	// restart. It is durable, only rises, and is safe for concurrent use. A fresh machine returns 1.
	GetCheckpointIndex() uint64
	// SummarizeState describes the durable state, concurrently with Apply.
	SummarizeState() []byte
	// OpenSnapshot streams the durable checkpoint, concurrently with Apply. It may omit what the receiver's summary lists.
	OpenSnapshot(summary []byte) (index uint64, reader io.ReadCloser, err error)
	// RestoreSnapshot replaces all state, durably and atomically, and not concurrently with Apply.
	// After an error, such as one from reader, the machine has its old state.
	RestoreSnapshot(index uint64, reader io.Reader) error
}

// Config configures Open.
type Config struct {
	environment.Environment
	Directory string
	Machine   StateMachine
	// InitialVoters are the cluster's first voters, the same on every node: the configuration at index 1
	// and term 1. A node that is not listed starts as a non-member and waits for the leader.
	InitialVoters []uint64
	// IsFirstStart states that this process formatted the data directory, so it is not an old image.
	IsFirstStart bool
	// IsLogExpected is that of logstore.Options.
	IsLogExpected bool
	// DescribeMapWait, if set, returns why the map in View may be outdated, or "" if no node that could be
	// reached since recoveryStart has a newer one. It must not block or call the Node.
	DescribeMapWait func(recoveryStart time.Time) string
	// GetLastForcedRecovery, if set, returns the voters and the last retained index of the newest forced recovery or resumption
	// that the node has stored, or zero values. It must not block or call the Node.
	GetLastForcedRecovery func() (voterIDs []uint64, retainedIndex uint64)
	// Witnesses, if set, lets the node recover without lost voters.
	Witnesses Witnesses
	// Patches is the result of FetchPatches of the previous Node on Directory, if any.
	Patches logstore.Patches
	// SessionFS, if set, holds the session record at SessionPath. No disk image may include it, and only this node may write there.
	SessionFS   vfs.FS
	SessionPath string
	// SegmentBytes is the target size of a log segment; 0 selects the default.
	SegmentBytes int
}

// Status describes a Node. Its slices are immutable.
type Status struct {
	// LeaderID is 0 while no leader is known.
	LeaderID, Term uint64
	AppliedIndex   uint64
	// AppendedBytes is the total data length of the entries appended since Open.
	AppendedBytes uint64
	IsLeader      bool
	// IsRecovering is true until the node holds everything that it may have acknowledged before Open.
	IsRecovering bool
	// Voters and Learners are the newest configuration known to be committed, in ascending order.
	Voters, Learners []uint64
	// RestartTerm is the term in which the node recovered without a leader, or 0.
	RestartTerm uint64
	// WaitReason says what a recovering node waits for, or which voters a node without a leader does not count.
	WaitReason string
}

// Node is one member of the Raft group. It is safe for concurrent use.
type Node struct {
	config  Config
	metrics metrics
	files   *logstore.Files
	group   *lifetime.Group
	// reserve lets a voter on a full disk open its log and vote, in case no other has its entries.
	reserve *disk.Reserve
	// sessionFile belongs to the writer. It is nil if the node keeps no session record.
	sessionFile *sessionFile
	// holes is logstore.Store.Holes.
	holes []logstore.Hole
	// incarnation distinguishes this recovery from every other one with the same node id.
	incarnation atomic.Uint64
	// activeAt is at most one tick before the latest call of runLocked.
	activeAt atomic.Pointer[clock.Instant]
	// machineLock is held around Apply and RestoreSnapshot.
	machineLock chan struct{}
	// applySignal, writeSignal and notifySignal wake the applier, the writer and the ticker.
	applySignal, writeSignal, notifySignal lifetime.Signal

	status        atomic.Pointer[Status]
	appendedBytes atomic.Uint64
	// appliedIndex is written with machineLock and mutex held. It may exceed the log's last index.
	appliedIndex atomic.Uint64
	// commitTerm and commitIndex are those of GetCommitPosition. They are written with the mutex held.
	commitTerm, commitIndex atomic.Uint64

	// mutex guards the fields below.
	mutex     sync.Mutex
	isStopped bool
	raft      *raft.RawNode
	log       *logstore.Log
	leaderID  uint64
	role      raft.StateType
	// configuration is the one that Raft uses.
	configuration *consensuspb.Configuration
	// leadership is nil unless the node is the leader.
	leadership *leadership
	proposals  map[uint64]*proposal
	// readRoundCount numbers the read rounds of all terms, because Raft may answer an earlier term's.
	readRoundCount uint64
	// isYielding drops granted pre-votes until the next tick. See yieldToPreCandidate.
	isYielding    bool
	peers         map[uint64]*peer
	writes        writeQueue
	outbox        outbox
	heldLog       heldLog
	election      election
	ticks         ticks
	timer         electionTimer
	earlyElection earlyElection
	handovers     handoverBudget
	recovery      recovery
	session       session
	peerSessions  peerSessions
	snapshots     snapshots
	// desiredVoters is empty until SetDesiredVoters.
	desiredVoters []uint64
	// retiredVoters are those of SetRetiredVoters.
	retiredVoters []uint64
	// excludedVoters are in configuration, but not in the configuration of raft. See ExcludeLostVoters.
	excludedVoters []uint64
	// forcedIndex is the last index that ForceRecovery or ConfirmLostVoters retained, or 0. No dormancy through it applies to forcedVoters.
	forcedIndex uint64
	// forcedVoters took part in the stored recovery, so a restart requires their answers. An empty list stands for all voters.
	forcedVoters []uint64
	// reachableVoters is QueryResponse.ReachableVoters.
	reachableVoters []uint64
	// storedCommit is QueryResponse.StoredCommit.
	storedCommit *consensuspb.Position
	// awaitsPatches is QueryResponse.AwaitsPatches.
	awaitsPatches bool
	// isCheckpointMissing is that of logstore.Store. It is immutable.
	isCheckpointMissing bool
}

// Open starts a Node on the log in config.Directory. It does not wait for a leader.
func Open(config Config) (*Node, error) {
	if len(config.InitialVoters) == 0 || slices.Contains(config.InitialVoters, 0) {
		return nil, fmt.Errorf("InitialVoters is %v; it needs at least one node id and no 0", config.InitialVoters)
	}
	checkpointIndex := config.Machine.GetCheckpointIndex()
	options := logstore.Options{
		FS: config.FS, Directory: config.Directory, SegmentBytes: config.SegmentBytes, NodeID: config.NodeID, IsLogExpected: config.IsLogExpected,
		InitialVoters: config.InitialVoters, KnownVoters: config.View.GetState().Map.GetVoterIDs(), CheckpointIndex: checkpointIndex, Patches: config.Patches,
	}
	if config.IsLogExpected && disk.GetSpaceLevel(config.Disk.GetUsage()) != disk.SpaceAvailable {
		serveStoredState(config.Server, options)
	}
	reserve := config.Disk.OpenReserve(config.Directory)
	store, err := logstore.Open(options)
	if err != nil {
		return nil, err
	}
	if store.Damage != nil {
		config.Logger.Error("the Raft log is damaged and will be repaired from other voters",
			"error", store.Damage, "intact_through_index", store.Log.GetLastIndex())
	}
	if store.RepairedDamage != nil {
		config.Logger.Error("a file of the Raft log is damaged, and its local copy replaces it", "error", store.RepairedDamage)
	}
	n := &Node{
		config: config, metrics: newMetrics(config.Metrics), files: store.Files, holes: store.Holes, log: store.Log, group: lifetime.NewGroup(),
		machineLock: make(chan struct{}, 1), reserve: reserve, storedCommit: store.Commit, isCheckpointMissing: store.IsCheckpointMissing,
		applySignal: lifetime.NewSignal(), writeSignal: lifetime.NewSignal(), notifySignal: lifetime.NewSignal(),
		configuration: store.Log.GetConfiguration(store.Log.State.Commit),
		snapshots:     snapshots{delegated: map[uint64]*delegatedTransfer{}},
		proposals:     map[uint64]*proposal{}, peers: map[uint64]*peer{}, writes: newWriteQueue(), timer: electionTimer{jitter: rand.Float64()},
	}
	n.awaitsPatches = (len(store.Holes) > 0 || store.IsCheckpointMissing) && !config.Patches.IsExhausted
	n.activeAt.Store(new(config.Clock.ReadInstant()))
	n.appliedIndex.Store(checkpointIndex)
	n.advanceCommitPosition(max(checkpointIndex, n.log.State.Commit))
	if n.raft, err = raft.NewRawNode(newRaftConfig(config.NodeID, store.Log, &n.heldLog)); err != nil {
		return nil, errors.Join(err, store.Files.Close())
	}
	n.openSession(!config.IsFirstStart && len(store.RepairPeers) == 0)

	n.runLocked(func() {
		n.startRecovery(store.RepairPeers, config.IsFirstStart)
		n.campaignEagerly()
		n.publishStatus()
	})
	raftMethod.HandleInOrder(config.Server, n.handleMessage)
	queryMethod.Handle(config.Server, n.handleQuery)
	snapshotMethod.Handle(config.Server, n.handleSnapshotPiece)
	summarizeStateMethod.Handle(config.Server, n.handleSummarizeState)
	delegateSnapshotMethod.Handle(config.Server, n.handleDelegateSnapshot)
	readEntriesMethod.Handle(config.Server, n.handleReadEntries)
	readBaseMethod.Handle(config.Server, n.handleReadBase)
	n.applySignal.Send()
	n.group.Start(n.runWriter)
	n.group.Start(n.runApplier)
	n.ticks.ticker = time.NewTicker(tickInterval)
	n.group.Start(n.runTicker)
	n.group.StartPeriodic(compactionInterval, n.compactLog)
	n.group.StartPeriodic(compactionInterval, n.replenishReserve)
	n.group.Start(n.runPeerSampler)
	return n, nil
}

func newRaftConfig(id uint64, raftLog *logstore.Log, log *heldLog) *raft.Config {
	return &raft.Config{
		ID: id, Storage: raftLog, Applied: raftLog.State.Commit, ElectionTick: math.MaxInt32 / 2, HeartbeatTick: heartbeatTicks,
		AsyncStorageWrites: true, PreVote: true, CheckQuorum: true, DisableProposalForwarding: true, StepDownOnRemoval: true,
		MaxSizePerMsg: maxMessageBytes, MaxCommittedSizePerReady: maxBacklogBytes,
		MaxInflightMsgs: maxInflightMessages, MaxInflightBytes: maxInflightBytes,
		Logger: raftLogger{log},
	}
}

// Close stops the node and waits for its goroutines. It does not transfer leadership.
func (n *Node) Close() error {
	n.mutex.Lock()
	hasFailed := n.isStopped
	n.stop()
	n.mutex.Unlock()
	n.group.Stop()
	n.sessionFile.close()
	if err := n.files.Close(); err != nil && !hasFailed {
		return err
	}
	return nil
}

// GetStatus returns the node's status. It takes no lock.
func (n *Node) GetStatus() Status {
	status := *n.status.Load()
	status.AppliedIndex, status.AppendedBytes = n.appliedIndex.Load(), n.appendedBytes.Load()
	return status
}

// IsLeader returns GetStatus().IsLeader.
func (n *Node) IsLeader() bool { return n.status.Load().IsLeader }

func (n *Node) publishStatus() {
	waitReason := n.describeWait()
	n.status.Store(&Status{
		LeaderID: n.leaderID, Term: n.log.State.Term, IsLeader: n.leadership != nil,
		IsRecovering: waitReason != "", WaitReason: cmp.Or(waitReason, n.describeDormancy()), RestartTerm: n.recovery.restartTerm,
		Voters: n.configuration.Voters, Learners: n.configuration.Learners,
	})
}

// runLocked runs action under the mutex and then carries out what Raft asks for. It returns false,
// without running action, if the node has stopped.
func (n *Node) runLocked(action func()) bool {
	n.mutex.Lock()
	defer n.unlockAndLog()
	if n.isStopped {
		return false
	}
	n.detectSuspend()
	action()
	n.processReady()
	n.writes.mayDefer = false
	n.flushOutbox()
	return true
}

// stop fails every waiter and makes the node ignore all further input.
func (n *Node) stop() {
	n.isStopped, n.leaderID = true, 0
	n.endLeadership()
	n.failProposalsAbove(0)
	n.abortIncomingSnapshot(math.MaxUint64)
	n.publishStatus()
}

// fail stops the node for good. The caller holds the mutex.
func (n *Node) fail(err error) {
	if !n.isStopped {
		n.stop()
		n.group.Start(func(context.Context) { n.config.OnFatal(fmt.Errorf("consensus: %w", err)) })
	}
}

func (n *Node) hasClusterVersion7() bool {
	return topology.GetClusterVersion(n.config.View.GetState().Map.ClusterMap) >= release.ClusterVersion7
}

func (n *Node) isVoter(id uint64) bool { return slices.Contains(n.configuration.Voters, id) }
