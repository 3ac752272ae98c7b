package gateway

import (
	"context"
	"sync"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/data/turn"
	"github.com/palisade-docs/quire/internal/ordering/certifier"
	"github.com/palisade-docs/quire/internal/rpc/api"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

const (
	// retryTurnHoldMs bounds how long the turn of a retry delays the other retries of its principal.
	retryTurnHoldMs = 350
	// retryTurnTimeout bounds the wait for that turn, and that for the lock.
	retryTurnTimeout = time.Second
)

// retryGroups collects, by principal, the guarded commits that have lost a conflict while one of them waits for its turn.
type retryGroups struct {
	mutex      sync.Mutex
	openGroups map[string]*retryGroup
}

// retryGroup commits in one log entry. A record without writes certifies the dependencies of all members, and their records are
// chained to it. They may replace each other's writes, because all had arrived before each checked that its caller still waits.
type retryGroup struct {
	// members, snapshot and ticket are constant once granted is closed.
	members  []*retryMember
	snapshot keyspace.Version
	ticket   turn.Ticket
	granted  chan struct{}
	// prepared counts the members that may still set their item.
	prepared sync.WaitGroup
	// decided is closed when the results of the members are set.
	decided chan struct{}
}

type retryMember struct {
	attempt *commitAttempt
	// item is a chained record, or nil if the member has left.
	item *batchItem
	// If isDecided is false, the member had no effect. It next queues again, unless isAlone is set.
	isDecided, isAlone bool
	err                error
}

// takeRetryTurn returns the ticket for lockRetryKeys, which has no turn after a failure. The retries of
// a principal share one turn, because retries whose locks overlap in time can abort each other.
func (g *Gateway) takeRetryTurn(ctx context.Context) turn.Ticket {
	ctx, cancel := context.WithTimeout(ctx, retryTurnTimeout)
	defer cancel()
	response, err := g.TakeTurn(ctx, &quirev1.TakeTurnRequest{Name: "retries of " + getPrincipalName(ctx), HoldMs: retryTurnHoldMs})
	if err != nil {
		return turn.NewLockTicket(g.config.NodeID)
	}
	return turn.Ticket(response.Ticket)
}

// lockRetryKeys returns a snapshot that includes the writes of sortedKeys in flight, or 0 after a failure. Locks are advisory.
func (g *Gateway) lockRetryKeys(ctx context.Context, ticket turn.Ticket, sortedKeys []string) keyspace.Version {
	ctx, cancel := context.WithTimeout(ctx, retryTurnTimeout)
	defer cancel()
	g.registerRetryKeys(ctx, sortedKeys)
	snapshot, err := g.lockPrefixes(ctx, ticket, turn.SummarizeKeys(sortedKeys), turn.RetryLockHold, 0)
	if err != nil {
		return 0
	}
	return snapshot
}

// canJoinRetryGroup reports whether attempt is small, and would make its group wait for no turn or lock.
func (g *Gateway) canJoinRetryGroup(attempt *commitAttempt) bool {
	if len(attempt.record.WriteKeys) > maxSmallWriteCount || attempt.group != nil || attempt.turnTicket != 0 && !g.locks.HasLock(attempt.turnTicket) {
		return false
	}
	return !g.isRetryBlocked(attempt)
}

func (g *Gateway) isRetryBlocked(attempt *commitAttempt) bool {
	proposal := g.locks.BeginRetryProposal(attempt.record.WriteKeys, attempt.turnTicket)
	defer g.locks.EndProposal(proposal)
	return proposal.IsBlocked()
}

// registerRetryKeys waits briefly for the holders of turns on sortedKeys, whom a lock would abort.
// The registrations end with the next commit of these keys, or expire.
func (g *Gateway) registerRetryKeys(ctx context.Context, sortedKeys []string) {
	registrations, _ := g.planRegistrations(g.config.View.GetState(), &commitAttempt{record: certifier.Record{WriteKeys: sortedKeys}})
	var calls sync.WaitGroup
	for index := range registrations {
		calls.Go(func() {
			registrations[index].request.MaxWaitUs = uint32(maxHolderWait.Microseconds())
			g.waitAtHome(ctx, &registrations[index])
		})
	}
	calls.Wait()
}

// joinRetryGroup returns when the group of member has its turn. The caller must then call finishRetryGroup.
func (g *Gateway) joinRetryGroup(ctx context.Context, member *retryMember) *retryGroup {
	groups, principal := &g.retries, getPrincipalName(ctx)
	groups.mutex.Lock()
	group := groups.openGroups[principal]
	isOwner := group == nil || len(group.members) == api.MaxWriteGroupSize
	if isOwner {
		group = &retryGroup{granted: make(chan struct{}), decided: make(chan struct{})}
		groups.openGroups[principal] = group
	}
	group.members = append(group.members, member)
	group.snapshot = max(group.snapshot, member.attempt.record.Snapshot, member.attempt.nextSnapshot)
	group.prepared.Add(1)
	groups.mutex.Unlock()
	if isOwner {
		group.ticket = g.takeRetryTurn(context.WithoutCancel(ctx))
		if groups.mutex.Lock(); groups.openGroups[principal] == group {
			delete(groups.openGroups, principal)
		}
		groups.mutex.Unlock()
		group.snapshot = max(group.snapshot, g.lockRetryKeys(context.WithoutCancel(ctx), group.ticket, group.listWrittenKeys()))
		close(group.granted)
	}
	<-group.granted
	return group
}

// finishRetryGroup returns when the result of member is set.
func (g *Gateway) finishRetryGroup(ctx context.Context, group *retryGroup, member *retryMember) {
	if group.prepared.Done(); member == group.members[0] {
		group.prepared.Wait()
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), retryTurnHoldMs*time.Millisecond)
		defer cancel()
		g.submitRetryGroup(ctx, group)
		close(group.decided)
	}
	<-group.decided
}

// selectChain returns the members that fit one batch and read no write of an earlier one, and the sorted keys that they write.
func (r *retryGroup) selectChain() (chain []*retryMember, writeKeys []string) {
	byteCount := 0
	for _, member := range r.members {
		if member.item == nil || member.attempt.guard.ownReads.containsAnyKey(writeKeys) {
			continue
		}
		if byteCount += len(member.item.record) + len(member.item.bundle); byteCount > maxBatchBytes/2 && len(chain) > 0 {
			break
		}
		chain, writeKeys = append(chain, member), sortDistinct(append(writeKeys, member.attempt.record.WriteKeys...))
	}
	return chain, writeKeys
}

func (g *Gateway) submitRetryGroup(ctx context.Context, group *retryGroup) {
	head := &commitAttempt{record: certifier.Record{Snapshot: group.snapshot}, retryTicket: group.ticket}
	defer g.endRetryTurn(head)
	chain, writeKeys := group.selectChain()
	if len(chain) == 0 {
		return
	}
	var reads readSet
	for _, member := range chain {
		reads.keys, reads.ranges = append(reads.keys, member.attempt.record.ReadKeys...), append(reads.ranges, member.attempt.record.ReadRanges...)
	}
	head.record.ReadKeys, head.record.ReadRanges = sortDistinct(reads.keys), keyspace.NewRangeSet(reads.ranges...)
	head.generateID(ctx)
	item, err := g.encodeCommit(head, nil)
	if err == nil {
		for _, member := range chain {
			item.followers = append(item.followers, *member.item)
			item.deadline = selectEarlierDeadline(item.deadline, member.attempt.deadline)
			item.appendDeadline = selectEarlierDeadline(item.appendDeadline, member.attempt.changeTime.appendDeadline)
		}
		// The encoded record has no writes, but registers those of its followers.
		head.record.WriteKeys = writeKeys
		err = g.submitCommit(ctx, head, item)
	}
	for index, member := range chain {
		switch {
		case errcode.Has(err, errcode.OutcomeUnknown) || err != nil && errcode.From(err).Code == errcode.Internal:
			member.isDecided, member.err = true, err
		case err != nil:
			member.isAlone = true
		case head.followerOutcomes[index].Reason == certifier.ReasonResolved:
			member.attempt.nextSnapshot = head.nextSnapshot
		default:
			member.isDecided, member.attempt.outcome, member.attempt.nextSnapshot = true, head.followerOutcomes[index], head.nextSnapshot
		}
	}
}

func (r *retryGroup) listWrittenKeys() (sortedKeys []string) {
	for _, member := range r.members {
		sortedKeys = append(sortedKeys, member.attempt.guard.writtenKeys...)
	}
	return sortDistinct(sortedKeys)
}

func (g *Gateway) endRetryTurn(attempt *commitAttempt) {
	if attempt.retryTicket != 0 {
		g.releaseLock(attempt.retryTicket)
		g.endTurn(attempt.retryTicket, attempt.nextSnapshot, false)
		attempt.retryTicket = 0
	}
}
