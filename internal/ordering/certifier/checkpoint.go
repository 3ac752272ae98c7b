package certifier

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"sync"
	"sync/atomic"
	"time"

	"github.com/palisade-docs/quire/internal/cluster/tokentable"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/ordering/certifier/certifierpb"
	"github.com/palisade-docs/quire/internal/ordering/certifier/outcomestore"
	"github.com/palisade-docs/quire/internal/ordering/certifier/pintable"
	"github.com/palisade-docs/quire/internal/storage/durable"
)

// A checkpoint spans two log indexes. It holds the small state at the checkpoint index, and the
// verdicts and outcomes through a later decided index. Replaying the entries between the two with
// their stored verdicts rebuilds the conflict history and the feed. Writing the history instead
// would cost as many disk bytes again as the log.
const (
	checkpointFileName      = "checkpoint"
	checkpointFormatVersion = 2
	// A checkpoint of oldestCheckpointFormatVersion has no floor of chosen ids, and its pins are in the watermarks.
	oldestCheckpointFormatVersion = 1
)

func getOutcomeFloors(checkpoint *certifierpb.Checkpoint) outcomestore.Floors {
	return outcomestore.Floors{Generated: checkpoint.OutcomeFloor, Chosen: checkpoint.ChosenIdFloor}
}

func writeCheckpointFile(config Config, checkpoint *certifierpb.Checkpoint) error {
	return durable.WriteFile(config.FS, config.FS.PathJoin(config.Directory, checkpointFileName), checkpointFormatVersion, marshalMessage(checkpoint))
}

// loadCheckpoint returns the checkpoint and its decoded state. It creates the first one.
func loadCheckpoint(config Config) (*certifierpb.Checkpoint, *certifierpb.State, error) {
	if err := durable.MakeDirectory(config.FS, config.Directory); err != nil {
		return nil, nil, err
	}
	// A process that crashed may have renamed the file without a sync. It must be durable before the
	// log is truncated or a run of the previous checkpoint is removed.
	if err := durable.SyncDirectory(config.FS, config.Directory); err != nil {
		return nil, nil, err
	}
	payload, _, err := durable.ReadFileSince(config.FS, config.FS.PathJoin(config.Directory, checkpointFileName), oldestCheckpointFormatVersion, checkpointFormatVersion)
	if errors.Is(err, fs.ErrNotExist) {
		return createInitialCheckpoint(config)
	} else if err != nil {
		return nil, nil, err
	}
	return decodeCheckpoint(payload)
}

func createInitialCheckpoint(config Config) (*certifierpb.Checkpoint, *certifierpb.State, error) {
	if hasRuns, err := outcomestore.HasRunFiles(config.FS, config.Directory); err != nil {
		return nil, nil, err
	} else if hasRuns {
		return nil, nil, fmt.Errorf("outcome runs exist but the %s file is missing: %w", checkpointFileName, ErrCorrupt)
	}
	if config.InitialMap == nil {
		return nil, nil, errors.New("there is no checkpoint and Config.InitialMap is nil")
	}
	message := newInitialState(config.InitialMap)
	marks := message.Watermarks
	checkpoint := &certifierpb.Checkpoint{
		State: marshalMessage(message), DecidedIndex: marks.LogIndex, DecidedVersion: marks.Version,
		OutcomeFloor: marks.OutcomeFloor, ChosenIdFloor: message.ChosenIdFloor,
	}
	return checkpoint, message, writeCheckpointFile(config, checkpoint)
}

func decodeCheckpoint(payload []byte) (*certifierpb.Checkpoint, *certifierpb.State, error) {
	checkpoint, message := &certifierpb.Checkpoint{}, &certifierpb.State{}
	if checkpoint.UnmarshalVT(payload) != nil || message.UnmarshalVT(checkpoint.State) != nil ||
		message.Watermarks == nil || message.Map == nil || message.KeyWindow == nil || message.ConflictWindow == nil ||
		message.ReadWindow == nil || message.OutcomeWindow == nil || message.JournalWindow == nil {
		return nil, nil, fmt.Errorf("checkpoint of %d bytes is malformed: %w", len(payload), ErrCorrupt)
	}
	if isOldestFormat := checkpoint.ChosenIdFloor == 0; isOldestFormat {
		checkpoint.ChosenIdFloor, checkpoint.Pins = checkpoint.OutcomeFloor, message.Watermarks.Pins
		message.ChosenIdFloor, message.Watermarks.Pins = message.Watermarks.OutcomeFloor, nil
		for extent := range decodePins(checkpoint.Pins).ListExtents(pintable.Extent{}) {
			message.Watermarks.Pins = extendPinSummary(message.Watermarks.Pins, encodeExtent(extent))
		}
	}
	return checkpoint, message, nil
}

// checkpointer writes one checkpoint at a time in the background.
type checkpointer struct {
	config   Config
	outcomes *outcomestore.Store
	metrics  *metrics
	fail     func(error)

	ctx       context.Context
	cancel    context.CancelFunc
	waitGroup sync.WaitGroup
	// isWriting stays set after a failure, so that no later checkpoint omits the unflushed table.
	isWriting atomic.Bool

	index atomic.Uint64
	// mutex guards latest. The runs that latest names exist while it is held.
	mutex  sync.Mutex
	latest *certifierpb.Checkpoint

	// Only the writer of a checkpoint uses the following fields.
	tokenFile tokenFile
	// encodedTokens is the result of encodedTable.Encode, which walks the whole table.
	encodedTable  *tokentable.Table
	encodedTokens *topologypb.TokenTable
}

func newCheckpointer(config Config, outcomes *outcomestore.Store, metrics *metrics, fail func(error)) *checkpointer {
	c := &checkpointer{config: config, outcomes: outcomes, metrics: metrics, fail: fail}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	return c
}

func (c *checkpointer) isBusy() bool { return c.isWriting.Load() }

// start flushes table and writes checkpoint, whose state is that of chosen. It requires !isBusy().
func (c *checkpointer) start(chosen candidate, table *outcomestore.Table, checkpoint *certifierpb.Checkpoint) {
	c.isWriting.Store(true)
	c.waitGroup.Go(func() {
		startTime := time.Now()
		if c.encodedTable != chosen.tokens {
			c.encodedTable, c.encodedTokens = chosen.tokens, chosen.tokens.Encode()
		}
		checkpoint.Pins, checkpoint.Tokens = encodePins(chosen.pins), c.encodedTokens
		err := c.outcomes.Flush(c.ctx, table, getOutcomeFloors(checkpoint), func(runs []*certifierpb.OutcomeRun) error {
			return c.commit(chosen.index, checkpoint, runs)
		})
		if err == nil {
			c.metrics.checkpointSeconds.Observe(time.Since(startTime).Seconds())
			c.isWriting.Store(false)
		} else if c.ctx.Err() == nil {
			c.fail(fmt.Errorf("write certifier checkpoint at index %d: %w", chosen.index, err))
		}
	})
}

// commit makes checkpoint with runs the durable state.
func (c *checkpointer) commit(index uint64, checkpoint *certifierpb.Checkpoint, runs []*certifierpb.OutcomeRun) error {
	checkpoint.OutcomeRuns = runs
	if err := c.writeFiles(checkpoint); err != nil {
		return err
	}
	c.publish(index, checkpoint)
	return nil
}

// writeFiles modifies checkpoint until it returns.
func (c *checkpointer) writeFiles(checkpoint *certifierpb.Checkpoint) (err error) {
	previousName := c.tokenFile.name
	if tokens := checkpoint.Tokens; tokens != nil {
		defer func() { checkpoint.Tokens, checkpoint.TokenDelta = tokens, nil }()
		if checkpoint.TokenDelta, err = c.tokenFile.storeTable(c.config, tokens); err != nil {
			return err
		}
		checkpoint.Tokens = nil
	}
	if err := writeCheckpointFile(c.config, checkpoint); err != nil || c.tokenFile.name == previousName {
		return err
	}
	return c.tokenFile.removeOtherFiles(c.config)
}

func (c *checkpointer) publish(index uint64, checkpoint *certifierpb.Checkpoint) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.latest = checkpoint
	c.index.Store(index)
	var outcomeBytes, chosenIDCount uint64
	for _, run := range checkpoint.OutcomeRuns {
		outcomeBytes += run.FileBytes
		chosenIDCount += run.ChosenIdCount
	}
	c.metrics.outcomeBytes.Set(float64(outcomeBytes))
	c.metrics.chosenIDCount.Set(float64(chosenIDCount))
}

func (c *checkpointer) waitUntilIdle() { c.waitGroup.Wait() }

func (c *checkpointer) stop() {
	c.cancel()
	c.waitUntilIdle()
}

// GetCheckpointIndex returns the index above which a restart needs the entries again. Those entries
// include every commit above the feed floor.
func (m *Machine) GetCheckpointIndex() uint64 { return m.checkpointer.index.Load() }
