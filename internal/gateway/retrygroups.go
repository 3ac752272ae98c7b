package gateway

import (
	"cmp"
	"context"
	"slices"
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
	// retryTurnHoldMs bounds how long the turn of a retry delays other writers of its key.
	retryTurnHoldMs = 350
	// retryTurnTimeout bounds the wait for that turn.
	retryTurnTimeout = time.Second
)

// retryGroups collects the guarded commits that have lost a conflict on the same key while one of them waits for its turn.
type retryGroups struct {
	mutex      sync.Mutex
	openGroups map[string]*retryGroup
}

// retryGroup commits in one log entry. A record without writes certifies the dependencies of all members, and their records are
// chained to it. They may replace each other's writes, because all had arrived before each checked that its caller still waits.
type retryGroup struct {
	turnName string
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
	// If isDecided is false, the member had no effect. It next queues for contendedKey, or retries alone if that is empty.
	isDecided    bool
	contendedKey string
	err          error
}

// takeRetryTurn returns a turn on key and a fresh snapshot, or zeros. Turns are advisory.
func (g *Gateway) takeRetryTurn(ctx context.Context, key string) (turn.Ticket, keyspace.Version) {
	ctx, cancel := context.WithTimeout(ctx, retryTurnTimeout)
	defer cancel()
	response, err := g.TakeTurn(ctx, &quirev1.TakeTurnRequest{Name: key, HoldMs: retryTurnHoldMs})
	if err != nil {
		return 0, 0
	}
	return turn.Ticket(response.Ticket), response.Snapshot
}

// canJoinRetryGroup reports whether attempt is small, and holds no turn or lock for which its group would wait.
func (g *Gateway) canJoinRetryGroup(attempt *commitAttempt) bool {
	if len(attempt.record.WriteKeys) > maxSmallWriteCount || attempt.group != nil || attempt.turnTicket != 0 && !g.locks.HasLock(attempt.turnTicket) {
		return false
	}
	proposal := g.locks.BeginProposal(attempt.record.WriteKeys, 0)
	defer g.locks.EndProposal(proposal)
	return !proposal.IsBlocked()
}

// joinRetryGroup returns when the group of member has its turn. The caller must then call finishRetryGroup.
func (g *Gateway) joinRetryGroup(ctx context.Context, member *retryMember) *retryGroup {
	groups, key := &g.retries, member.contendedKey
	groups.mutex.Lock()
	group := groups.openGroups[key]
	isOwner := group == nil || len(group.members) == api.MaxWriteGroupSize
	if isOwner {
		group = &retryGroup{turnName: key, granted: make(chan struct{}), decided: make(chan struct{})}
		groups.openGroups[key] = group
	}
	group.members = append(group.members, member)
	group.snapshot = max(group.snapshot, member.attempt.record.Snapshot, member.attempt.nextSnapshot)
	group.prepared.Add(1)
	groups.mutex.Unlock()
	if isOwner {
		ticket, snapshot := g.takeRetryTurn(context.WithoutCancel(ctx), key)
		if groups.mutex.Lock(); groups.openGroups[key] == group {
			delete(groups.openGroups, key)
		}
		groups.mutex.Unlock()
		group.ticket, group.snapshot = ticket, max(group.snapshot, snapshot)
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
		// The encoded record has no writes, but waits for the turns and locks of its followers.
		head.record.WriteKeys = writeKeys
		err = g.submitCommit(ctx, head, item)
	}
	turnName := group.selectTurnName(chain, writeKeys, head.outcome.ConflictKey)
	for index, member := range chain {
		switch {
		case errcode.Has(err, errcode.OutcomeUnknown) || err != nil && errcode.From(err).Code == errcode.Internal:
			member.isDecided, member.err = true, err
		case err != nil:
			member.contendedKey = ""
		case head.followerOutcomes[index].Reason == certifier.ReasonResolved:
			member.contendedKey, member.attempt.nextSnapshot = turnName, head.nextSnapshot
		default:
			member.isDecided, member.attempt.outcome, member.attempt.nextSnapshot = true, head.followerOutcomes[index], head.nextSnapshot
		}
	}
}

// selectTurnName returns the folder around writeKeys, which is sorted, so that groups that abort each other merge. A turn on it
// blocks no writer of a subfolder, so a chain that shares a conflictKey in one returns to that key, and stays there.
func (r *retryGroup) selectTurnName(chain []*retryMember, writeKeys []string, conflictKey string) string {
	if len(writeKeys) == 0 {
		return conflictKey
	}
	folder := keyspace.GetFolder(writeKeys[0][:keyspace.GetCommonPrefixLength(writeKeys[0], writeKeys[len(writeKeys)-1])])
	isShared := !slices.ContainsFunc(chain, func(member *retryMember) bool { return !slices.Contains(member.attempt.record.WriteKeys, conflictKey) })
	hasTurnOnOtherKey := r.turnName != conflictKey && slices.Contains(writeKeys, r.turnName)
	if isShared && !hasTurnOnOtherKey && keyspace.GetFolder(conflictKey) != folder {
		return conflictKey
	}
	return cmp.Or(folder, keyspace.HiddenPrefix)
}

func (g *Gateway) endRetryTurn(attempt *commitAttempt) {
	if attempt.retryTicket != 0 {
		g.endTurn(attempt.retryTicket, attempt.nextSnapshot, false)
		attempt.retryTicket = 0
	}
}
