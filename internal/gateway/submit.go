package gateway

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/data/turn"
	"github.com/palisade-docs/quire/internal/ordering/certifier"
)

// maxRegisteredFolderCount bounds the folders of one commit whose turns it respects.
const maxRegisteredFolderCount = 4

// submitCommit sets the outcome of attempt. It proposes item behind the holders of the turns on the
// folders that it writes into, and only if the unchecked keys of its plan are absent.
func (g *Gateway) submitCommit(ctx context.Context, attempt *commitAttempt, item batchItem) (err error) {
	var buffer [maxRegisteredFolderCount + 1]folderWrite
	writes := g.selectWrites(buffer[:0], attempt)
	defer func() { g.endWrites(writes, attempt.nextSnapshot) }()
	// Transactions also start at other gateways than their home, so the local table counts in any case.
	for _, w := range writes {
		if released := g.turns.BeginWrite(w.ticket, w.name, false); released != nil {
			g.turns.SetPhase(attempt.turnTicket, turn.PhaseBlocked)
			waitForRelease(ctx, released, turn.MaxHold)
		}
	}
	if len(attempt.planner.uncheckedKeys) == 0 && !slices.ContainsFunc(writes, folderWrite.isRemote) {
		attempt.outcome, attempt.nextSnapshot, err = g.submitAtOnce(ctx, attempt.turnTicket, item)
		return err
	}
	checkedWrites := slices.Clone(writes)
	attempt.outcome, attempt.nextSnapshot, err = g.submitDuringCheck(ctx, attempt.turnTicket, item, func() error {
		var registration sync.WaitGroup
		defer registration.Wait()
		registration.Go(func() { beginRemoteWrites(ctx, checkedWrites) })
		return checkAbsence(ctx, g.shards, attempt.record.Snapshot, attempt.planner.uncheckedKeys)
	})
	return err
}

// selectWrites appends the registrations of a commit in key order, and begins the commit of its turn.
func (g *Gateway) selectWrites(writes []folderWrite, attempt *commitAttempt) []folderWrite {
	turnName, hasTurn := g.turns.BeginCommit(attempt.turnTicket)
	attempt.isTurnWriter = hasTurn && writesUnder(attempt.record.WriteKeys, turnName)
	for _, key := range attempt.record.WriteKeys {
		folder := keyspace.GetFolder(key)
		if hasTurn && folder == turnName || slices.ContainsFunc(writes, func(w folderWrite) bool { return w.name == folder }) {
			continue
		}
		if writes = append(writes, folderWrite{folder, turn.NewTicket(), g.findRemoteHome(folder)}); len(writes) == maxRegisteredFolderCount {
			break
		}
	}
	if key, isFound := g.turns.FindContendedKey(attempt.record.WriteKeys); isFound && key != turnName {
		writes = append(writes, folderWrite{name: key, ticket: turn.NewTicket()})
	}
	return writes
}

// writesUnder reports whether one of keys is name, or lies directly in the folder name.
func writesUnder(keys []string, name string) bool {
	return slices.ContainsFunc(keys, func(key string) bool { return key == name || keyspace.GetFolder(key) == name })
}

func (g *Gateway) submitAtOnce(ctx context.Context, ticket turn.Ticket, item batchItem) (certifier.Outcome, keyspace.Version, error) {
	if err := checkPrepareDeadline(ctx); err != nil {
		return certifier.Outcome{}, 0, err
	}
	if ticket != 0 {
		item.confirmRecord = func() bool {
			g.turns.SetPhase(ticket, turn.PhaseProposed)
			return true
		}
		g.turns.SetPhase(ticket, turn.PhaseSubmitted)
	}
	return g.batcher.submit(item)
}

// submitDuringCheck stores the bundle of item while check runs, and proposes the record only after check
// has returned nil. A batch never waits for a check: it drops the record, which then joins a later batch.
func (g *Gateway) submitDuringCheck(ctx context.Context, ticket turn.Ticket, item batchItem, check func() error) (certifier.Outcome, keyspace.Version, error) {
	const isChecking, hasPassed, isDropped = 0, 1, 2
	var (
		state        atomic.Int32
		checker      sync.WaitGroup
		laterOutcome certifier.Outcome
		laterVersion keyspace.Version
		laterErr     error
	)
	checker.Go(func() {
		if laterErr = check(); laterErr == nil && !state.CompareAndSwap(isChecking, hasPassed) {
			laterOutcome, laterVersion, laterErr = g.submitAtOnce(ctx, ticket, item)
		}
	})
	conditional := item
	conditional.confirmRecord = func() bool {
		if state.CompareAndSwap(isChecking, isDropped) {
			g.turns.SetPhase(ticket, turn.PhaseBlocked)
			return false
		}
		g.turns.SetPhase(ticket, turn.PhaseProposed)
		return true
	}
	outcome, version, err := g.batcher.submit(conditional)
	checker.Wait()
	if state.Load() != hasPassed {
		return laterOutcome, laterVersion, laterErr
	}
	return outcome, version, err
}
