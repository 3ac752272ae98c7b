package quire

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/client/routing"
	"github.com/palisade-docs/quire/internal/data/turn"
	"github.com/palisade-docs/quire/internal/rpc/api"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

const (
	// lockEscalationAttemptCount is the number of attempts after which a lock covers every listing and the conflicting key.
	lockEscalationAttemptCount = 8
	// maxQueuedAttemptCount is the number of attempts after which waits for other locks count toward the retry timeout.
	maxQueuedAttemptCount = 16
	// maxUnlockedWriteCount is the number of writes up to which only an escalated lock covers all written keys.
	maxUnlockedWriteCount = 1000
)

// lockPlan is the prefix lock that the next attempt of Transact requests with its turn.
type lockPlan struct {
	prefixes []string
	hold     time.Duration
	planTime time.Time
}

// planPrefixLock updates t.lock after a conflict of tx. A turn alone blocks only the writers of one folder or key.
func (t *transaction) planPrefixLock(tx *Tx, functionDuration time.Duration) {
	// t.attemptDuration also includes the commit's wait for other locks.
	if t.workDuration = min(functionDuration+tx.transferTime, t.attemptDuration); t.workDuration > turn.MaxLockHold {
		// The lock would delay the other writers, and expire before the commit.
		t.lock = lockPlan{}
		return
	}
	isEscalated := t.attemptCount >= lockEscalationAttemptCount
	prefixes := slices.Concat(tx.listRecursiveSources(), t.lock.prefixes)
	for _, scan := range tx.reads.scans {
		if isEscalated || scan.isRecursive && t.attemptCount > immediateRetryCount {
			prefixes = append(prefixes, scan.prefix)
		}
	}
	if (tx.request.GetDependsOnWrites() || tx.hasGuardConflict) && !tx.hasSourceConflict() {
		prefixes = t.appendWriteTargets(prefixes, tx, isEscalated)
	}
	if key := getConflictKey(tx.decision); key != "" && (isEscalated || len(prefixes) > 0) {
		prefixes = appendConflictKey(prefixes, key, tx.decision.GetConflictKey() == "")
	}
	if len(prefixes) > 0 {
		slices.Sort(prefixes)
		// A longer hold has priority over the locks of other transactions, so it grows by the time spent waiting for a lock and under it.
		hold := max(min(2*t.attemptDuration, turn.MaxLockHold), t.lock.hold, turn.LockLease) + defaultTurnHold
		if t.lock.hold > 0 {
			hold += time.Since(t.lock.planTime)
			// The gateway of the lost lock may have no link to that of a writer.
			t.gateway = t.client.router.PickOtherCommitGateway(t.gateway)
		}
		t.lock = lockPlan{prefixes: slices.Compact(prefixes), hold: hold, planTime: time.Now()}
	}
}

// appendWriteTargets extends prefixes by the keys that tx writes, unless a turn on its one contended key may suffice.
// On such a key, a queue of locks is far slower than one of turns.
func (t *transaction) appendWriteTargets(prefixes []string, tx *Tx, isEscalated bool) []string {
	key, previousKey := getConflictKey(tx.decision), t.writeConflictKey
	t.writeConflictKey = key
	isBulk := len(tx.writes) > maxUnlockedWriteCount || len(tx.listRecursiveSources()) > 0
	exceedsTurn := key == "" || key != previousKey || t.workDuration >= slowCommitDuration
	if !isEscalated && (t.attemptCount == 1 || !isBulk || !exceedsTurn) {
		return prefixes
	}
	targets := turn.SummarizeKeys(tx.listWriteTargets())
	if hasRootConflict(tx.decision) {
		targets = append(targets, "")
	}
	for _, target := range targets {
		// The empty prefix blocks every writer of the store.
		if target != "" || isEscalated {
			prefixes = appendConflictKey(prefixes, target, true)
		}
	}
	return prefixes
}

// isQueuedForLock reports whether the last conflict counts as progress. An attempt with a lock loses to
// one with a higher priority, and each loss raises its own.
func (t *transaction) isQueuedForLock() bool {
	return t.hasConflict && len(t.lock.prefixes) > 0 && t.attemptCount < maxQueuedAttemptCount
}

// explainMissingLock extends the error that ends the retries, if the last conflicting attempt was too slow for a lock.
func (t *transaction) explainMissingLock(ctx context.Context, err error) error {
	if err == nil || t.workDuration <= turn.MaxLockHold || !errors.Is(err, ErrConflict) && !errors.Is(err, ctx.Err()) {
		return err
	}
	explanation := fmt.Sprintf("an attempt of %v conflicted with another writer, and a prefix lock lasts at most %v; shorten the function or pause the writers",
		t.workDuration.Round(time.Millisecond), turn.MaxLockHold)
	if failure, isOwn := err.(*Error); isOwn { //nolint:errorlint // A wrapper of the function must stay in the chain.
		extended := *failure
		extended.Message = fmt.Sprintf("%s (%s)", failure.Message, explanation)
		return &extended
	}
	return fmt.Errorf("%w (%s)", err, explanation)
}

// appendConflictKey extends prefixes so that they block the writers of key, and if isDestination is set, the
// recursive deletes above it. Only a prefix that is no folder blocks those.
func appendConflictKey(prefixes []string, key string, isDestination bool) []string {
	if isDestination && strings.HasSuffix(key, "/") && len(key) < keyspace.MaxKeyBytes {
		prefixes = append(prefixes, key+"0")
	}
	if isDestination || !slices.ContainsFunc(prefixes, func(prefix string) bool { return keyspace.MatchesPrefix(key, prefix) }) {
		prefixes = append(prefixes, key)
	}
	return prefixes
}

// getConflictKey also returns the key of a range of one key, which is how a destination conflicts with a recursive delete.
func getConflictKey(decision *quirev1.CommitResponse) string {
	if key := string(decision.GetConflictRange().GetStart()); string(decision.GetConflictRange().GetEnd()) == keyspace.GetSuccessor(key) && keyspace.ValidateKey(key) == nil {
		return key
	}
	return decision.GetConflictKey()
}

// hasRootConflict reports a conflict on the empty key, which stands for a recursive delete or move of any folder.
func hasRootConflict(decision *quirev1.CommitResponse) bool {
	return string(decision.GetConflictRange().GetEnd()) == keyspace.GetSuccessor("")
}

func (t *Tx) listRecursiveSources() (prefixes []string) {
	for index := range t.writes {
		if t.writes[index].isRecursive {
			prefixes = append(prefixes, t.writes[index].key)
		}
	}
	return prefixes
}

// hasSourceConflict reports whether the conflict of t lies under the source of a recursive write.
func (t *Tx) hasSourceConflict() bool {
	start := t.decision.GetConflictKey() + string(t.decision.GetConflictRange().GetStart())
	return slices.ContainsFunc(t.listRecursiveSources(), func(prefix string) bool { return strings.HasPrefix(start, prefix) })
}

// listWriteTargets returns the sorted keys and destination prefixes that t writes.
func (t *Tx) listWriteTargets() (targets []string) {
	for index := range t.writes {
		w := &t.writes[index]
		if w.kind >= writeMove {
			targets = append(targets, w.destination)
		}
		if w.kind != writeCopy && !w.isRecursive {
			targets = append(targets, w.key)
		}
	}
	slices.Sort(targets)
	return targets
}

// lockRecursiveSources takes the snapshot under a prefix lock, if t has none yet and will not be retried.
func (t *Tx) lockRecursiveSources(ctx context.Context) error {
	prefixes, s := t.listRecursiveSources(), &t.session
	if t.canRetry || s.version != 0 || len(prefixes) == 0 {
		return nil
	}
	options := routing.Options{Gateway: s.client.router.PickCommitGateway(s.gateway), HedgeDelay: routing.TransferHedgeDelay}
	request := &quirev1.TakeTurnRequest{Prefixes: prefixes, HoldMs: uint32(turn.LockLease.Milliseconds())}
	response, err := sendRequest(ctx, s.client, &options, api.TakeTurn.Call, request)
	if err == nil {
		s.gateway, s.turn.ticket, s.version, s.isVerified = options.Gateway, response.Ticket, response.Snapshot, response.Snapshot != 0
	}
	return err
}
