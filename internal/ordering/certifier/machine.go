package certifier

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/cluster/tokentable"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/ordering/certifier/certifierpb"
	"github.com/palisade-docs/quire/internal/ordering/certifier/outcomestore"
	"github.com/palisade-docs/quire/internal/storage/durable"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// ErrCorrupt is wrapped by every error that reports a damaged or missing checkpoint or outcome
// file. The voter must then take its state from a peer.
var ErrCorrupt = durable.ErrCorrupt

// Config configures a Machine. Listener, Logger, Metrics and OnFatal may be nil.
type Config struct {
	FS        vfs.FS
	Directory string
	// NodeID selects the phase of the checkpoints, so that their writes do not delay the log syncs of all voters at once.
	NodeID topology.NodeID
	// InitialMap is the map at log index 1, so it must be the cluster's first map on every voter,
	// also on one that joins later. It is ignored once Directory holds a checkpoint.
	InitialMap *topologypb.ClusterMap
	Listener   Listener
	Logger     *slog.Logger
	Metrics    prometheus.Registerer
	// MemoryBytes is the memory of which the budget of the conflict history is a fraction. The default is that of the process.
	MemoryBytes int64
	// GetSmallestVoter, if set, returns a limit that replaces a higher MemoryBytes.
	GetSmallestVoter func() topology.MemoryLimit
	// OnFatal is called at most once, when a checkpoint fails or a read outside Apply finds damage.
	// It must not call Close.
	OnFatal func(error)
}

// Machine implements consensus.StateMachine. Apply, RestoreSnapshot and Close exclude each other.
// All other methods are safe for concurrent use.
type Machine struct {
	config       Config
	metrics      *metrics
	outcomes     *outcomestore.Store
	checkpointer *checkpointer
	preparer     preparer
	// bulkSlot is held from the precheck of a bulk record until its proposal ends.
	bulkSlot *semaphore.Weighted
	// sharedHistory is history, for background work. deferredSignal wakes the insertion of its deferred commits.
	sharedHistory  atomic.Pointer[writeHistory]
	deferredSignal lifetime.Signal
	tasks          *lifetime.Group
	// requiredFloor is the result of findRequiredFloor after the last entry.
	requiredFloor atomic.Uint64

	// These fields belong to the caller of Apply.
	state    state
	history  *writeHistory
	verdicts verdictLog
	schedule checkpointSchedule
	decoded  [decodeAheadCount]decodedRecord
	// recovered is the last entry whose verdicts come from the loaded checkpoint.
	recovered struct{ index, version uint64 }

	watermarks atomic.Pointer[topologypb.Watermarks]
	clusterMap atomic.Pointer[topologypb.ClusterMap]
	tokens     atomic.Pointer[tokentable.Table]
	failure    atomic.Pointer[error]
	// repeatedTimes is the result of findRepeatedTimes.
	repeatedTimes atomic.Pointer[[]*quirev1.RepeatedTime]
}

// Open loads the checkpoint in config.Directory, or creates the initial one. The caller then applies
// the entries above GetCheckpointIndex.
func Open(config Config) (*Machine, error) {
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	checkpoint, message, err := loadCheckpoint(config)
	if err != nil {
		return nil, fmt.Errorf("open certifier in %s: %w", config.Directory, err)
	}
	storedTokens, err := loadTokenFile(config, checkpoint)
	if err != nil {
		return nil, fmt.Errorf("open certifier in %s: %w", config.Directory, err)
	}
	outcomes, err := outcomestore.Open(config.FS, config.Directory, checkpoint.OutcomeRuns, getOutcomeFloors(checkpoint))
	if err != nil {
		return nil, fmt.Errorf("open certifier in %s: %w", config.Directory, err)
	}
	m := &Machine{config: config, metrics: newMetrics(config.Metrics), outcomes: outcomes, tasks: lifetime.NewGroup()}
	m.preparer.tasks, m.bulkSlot, m.deferredSignal = m.tasks, semaphore.NewWeighted(1), lifetime.NewSignal()
	m.checkpointer = newCheckpointer(config, outcomes, m.metrics, m.fail)
	m.checkpointer.tokenFile = storedTokens
	m.checkpointer.publish(message.Watermarks.LogIndex, checkpoint)
	m.resetState(checkpoint, message)
	m.tasks.Start(func(ctx context.Context) {
		for m.deferredSignal.Wait(ctx) {
			m.sharedHistory.Load().drainDeferred(ctx)
		}
	})
	return m, nil
}

// Close stops any checkpoint in progress and closes the files.
func (m *Machine) Close() error {
	m.tasks.Stop()
	m.checkpointer.stop()
	return m.outcomes.Close()
}

// resetState moves the machine to the checkpoint index, whose state is message.
func (m *Machine) resetState(checkpoint *certifierpb.Checkpoint, message *certifierpb.State) {
	m.state, m.history = newState(message, checkpoint), newWriteHistory(message.Watermarks.Version, m.config.getHistoryBudgetBytes())
	m.sharedHistory.Store(m.history)
	m.verdicts = verdictLog{replay: checkpoint.Verdicts}
	m.schedule = newCheckpointSchedule(m.captureCandidate(), message.Watermarks.LogTimeMs)
	m.recovered.index, m.recovered.version = checkpoint.DecidedIndex, checkpoint.DecidedVersion
	if m.config.Listener != nil {
		m.config.Listener.Reset(message.Watermarks.Version)
	}
	m.publishRepeatedTimes()
	m.publishState()
}

func (m *Machine) publishState() {
	// A reader that finds no tokens in the map must find them in the table.
	m.tokens.Store(m.state.tokens)
	m.clusterMap.Store(m.state.Map)
	m.watermarks.Store(m.state.copyWatermarks())
}

// GetVersion returns the newest applied commit.
func (m *Machine) GetVersion() uint64 { return m.watermarks.Load().Version }

// GetWatermarks returns the immutable watermarks of the last applied entry. After a restart they
// begin again at the checkpoint index.
func (m *Machine) GetWatermarks() *topologypb.Watermarks { return m.watermarks.Load() }

// GetMap returns the immutable current map.
func (m *Machine) GetMap() *topologypb.ClusterMap { return m.clusterMap.Load() }

// GetTokens returns the current token table.
func (m *Machine) GetTokens() *tokentable.Table { return m.tokens.Load() }

// Apply applies the entry at index and returns a *Result. An error means that the stored state is
// damaged or cannot be written, or that entry is of a later release. Every later call fails too.
func (m *Machine) Apply(index uint64, entry []byte) (any, error) {
	if failure := m.failure.Load(); failure != nil {
		return nil, *failure
	}
	startTime := time.Now()
	m.history.mutex.Lock()
	m.history.setBudget(m.config.getHistoryBudgetBytes())
	result, err := m.applyEntry(index, entry)
	historyBytes := m.history.getMemoryBytes()
	m.requiredFloor.Store(m.history.findRequiredFloor())
	m.history.mutex.Unlock()
	if err != nil {
		err = fmt.Errorf("certify entry %d: %w", index, err)
		m.failure.CompareAndSwap(nil, &err)
		return nil, err
	}
	m.scheduleCheckpoint()
	m.metrics.observeEntry(result, historyBytes, time.Since(startTime))
	return result, nil
}

func (m *Machine) applyEntry(index uint64, entry []byte) (*Result, error) {
	marks := m.state.Watermarks
	previousIndex, previousVersion := marks.LogIndex, marks.Version
	if index <= previousIndex {
		return nil, fmt.Errorf("index is not above the applied index %d", previousIndex)
	}
	if previousIndex < m.recovered.index && index > m.recovered.index {
		return nil, fmt.Errorf("the log skipped entry %d of the checkpoint: %w", m.recovered.index, ErrCorrupt)
	}
	if isNewerEntry(entry) {
		return nil, fmt.Errorf("the entry has format version %d, expected at most %d; run the release that wrote it", entry[0], entryFormatVersion)
	}
	entryTime, kind, payload := splitEntry(entry)
	m.state.advanceCommitTime(entryTime)
	m.state.beginEntry(index, entryTime.ElapsedMs, isLegacyEntry(entry))
	m.advanceOutcomeFloors()

	result := &Result{}
	var committed []uint32
	if kind == bodyKindCommand {
		result.Err = m.state.applyCommand(payload)
	} else {
		prepared := m.preparer.takeEntry(index, entry)
		defer prepared.release()
		var err error
		if prepared.err != nil {
			result.Err = errcode.New(errcode.InvalidArgument, "entry %d: %v", index, prepared.err)
		} else if result.Outcomes, committed, err = m.applyBatch(prepared.batch, prepared.records, entry[0]); err != nil {
			return nil, err
		}
		entry = prepared.plainEntry
	}
	result.Version = marks.Version
	if index == m.recovered.index && (marks.Version != m.recovered.version || len(m.verdicts.replay) > 0) {
		return nil, fmt.Errorf("replay reached version %d with %d bytes of verdicts left, expected version %d: %w",
			marks.Version, len(m.verdicts.replay), m.recovered.version, ErrCorrupt)
	}

	m.state.tokens = m.state.tokens.ExpireTokens(marks.CommitTimeMs)
	marks.TokenRevision = m.state.tokens.GetRevision()
	m.state.finishEntry(previousVersion)
	if m.state.recordWallTime(entryTime.WallTimeMs, previousVersion) {
		m.publishRepeatedTimes()
	}
	m.advanceOutcomeFloors()
	m.history.trimBelow(marks.ConflictFloor)
	if marks.Version > previousVersion && m.config.Listener != nil {
		m.config.Listener.Publish(Decision{LogIndex: index, FirstVersion: marks.Version + 1 - uint64(len(committed)), TimeMs: marks.CommitTimeMs, Committed: committed}, entry)
	}
	m.publishState()
	return result, nil
}

func (m *Machine) advanceOutcomeFloors() {
	marks := m.state.Watermarks
	m.outcomes.Advance(outcomestore.Floors{Generated: marks.OutcomeFloor, Chosen: m.state.ChosenIdFloor}, marks.ConflictFloor)
}

// fail makes every later Apply return err.
func (m *Machine) fail(err error) {
	if m.failure.CompareAndSwap(nil, &err) {
		m.config.Logger.Error("certifier failed", "error", err)
		if m.config.OnFatal != nil {
			m.config.OnFatal(err)
		}
	}
}

// reportCorruption fails the machine if err reports damage to its files, and returns err.
func (m *Machine) reportCorruption(err error) error {
	if errors.Is(err, ErrCorrupt) {
		m.fail(err)
	}
	return err
}
