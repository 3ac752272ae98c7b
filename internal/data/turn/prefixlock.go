package turn

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/rpc/admission"
)

const (
	// MaxLockHold bounds a lock period, with all renewals. It is below the client's default timeout.
	MaxLockHold = 8 * time.Second
	// LockLease is the hold of a first attempt's prefix lock, and the extension of each renewal.
	LockLease = time.Second
	// RetryLockHold identifies the lock that a gateway takes on the keys of a retry. It has priority over LockLease.
	RetryLockHold = LockLease + time.Millisecond
	// MaxLockedPrefixCount bounds the prefixes of all locks of one principal.
	MaxLockedPrefixCount = 2048
)

// LockRequest describes a prefix lock.
type LockRequest struct {
	Ticket    Ticket
	Principal string
	// Prefixes is sorted.
	Prefixes []string
	// Hold above MaxLockHold only raises the priority.
	Hold time.Duration
	// Sequence orders the locks with an equal Hold. It is the same on all nodes.
	Sequence uint64
}

func (r *LockRequest) isRetry() bool { return r.Hold == RetryLockHold }

// hasPriorityOver is a total order, so holders cannot deadlock. A transaction requests a longer Hold after each conflict.
func (r *LockRequest) hasPriorityOver(other *LockRequest) bool {
	return cmp.Or(cmp.Compare(other.Hold, r.Hold), cmp.Compare(r.Sequence, other.Sequence), cmp.Compare(r.Ticket, other.Ticket)) < 0
}

// findCoveringPrefix returns a prefix of r that covers one of sortedKeys, or the scope of a folder tombstone among them.
func (r *LockRequest) findCoveringPrefix(sortedKeys []string) (prefix string, isFound bool) {
	scopes := keyspace.ListTombstoneScopes(sortedKeys)
	for _, prefix := range r.Prefixes {
		if hasKeyWithPrefix(sortedKeys, prefix) || slices.ContainsFunc(scopes, func(scope string) bool { return coversTombstoneScope(prefix, scope) }) {
			return prefix, true
		}
	}
	return "", false
}

// coversTombstoneScope reports whether scope lies below prefix, or around a prefix that is no folder. A destination key depends
// on the tombstones around it, and a commit into many folders on all those below a prefix.
func coversTombstoneScope(prefix, scope string) bool {
	if len(scope) > len(prefix) {
		return keyspace.MatchesPrefix(scope, prefix)
	}
	return !strings.HasSuffix(prefix, "/") && keyspace.MatchesPrefix(prefix, scope)
}

type prefixLock struct {
	LockRequest
	periodStartTime, deadline, releaseTime time.Time
	expiryTimer                            *time.Timer
	released, cooldownEnded                chan struct{}
	// maxDeadline is MaxLockHold after the start of its period, or of the oldest of barriers.
	maxDeadline time.Time
	barriers    []*barrier
	reservation admission.Ticket
}

// LockTable orders the commits of one gateway with the prefix locks of the whole cluster. A commit waits only for
// the locks that arrived before it, and a lock only for such commits. The zero value is ready for use.
type LockTable struct {
	mutex     sync.Mutex
	locks     map[Ticket]*prefixLock
	proposals map[*Proposal]struct{}
	// periodMembers holds the values of locks, and the released locks during their cooldown.
	periodMembers map[*prefixLock]struct{}
	barriers      map[*barrier]struct{}
	maxSequence   uint64
	memory        *admission.Queue
}

// Proposal is a commit from just before its record is proposed until its outcome is known.
type Proposal struct {
	sortedKeys    []string
	blockingLocks []*prefixLock
	// ended is nil until a lock waits for it.
	ended chan struct{}
}

// WaitSet is the proposals or the locks that a lock waits for.
type WaitSet []chan struct{}

// WaitForEnd returns once all members of s or ctx have ended.
func (s WaitSet) WaitForEnd(ctx context.Context) {
	for _, ended := range s {
		select {
		case <-ended:
		case <-ctx.Done():
		}
	}
}

// AddLock blocks later commits under the prefixes, and returns the earlier ones. It ignores a known ticket,
// a request that would exceed MaxLockedPrefixCount or its principal's share of maxLockTableBytes,
// and one whose period or barrier has lasted for MaxLockHold.
func (t *LockTable) AddLock(request LockRequest) (earlierProposals WaitSet, isAdded bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	prefixCount := len(request.Prefixes)
	for lock := range t.periodMembers {
		if lock.Principal == request.Principal {
			prefixCount += len(lock.Prefixes)
		}
	}
	if prefixCount > MaxLockedPrefixCount || t.locks[request.Ticket] != nil {
		return nil, false
	}
	now := time.Now()
	periodStartTime := t.findPeriodStart(request, now)
	barriers, maxLease := t.listOpenBarriers(request.Prefixes), MaxLockHold-now.Sub(periodStartTime)
	for _, b := range barriers {
		maxLease = min(maxLease, MaxLockHold-now.Sub(b.startTime))
	}
	lease := min(max(request.Hold, time.Millisecond), maxLease)
	if lease <= 0 {
		return nil, false
	}
	if t.locks == nil {
		t.locks, t.periodMembers, t.barriers = map[Ticket]*prefixLock{}, map[*prefixLock]struct{}{}, map[*barrier]struct{}{}
		t.memory = &admission.Queue{Name: "lock bytes", Capacity: maxLockTableBytes}
	}
	prefixes, reservation, err := t.reserveMemory(request.Principal, request.Prefixes, len(barriers))
	if err != nil {
		return nil, false
	}
	request.Prefixes = prefixes
	lock := &prefixLock{
		LockRequest: request, periodStartTime: periodStartTime, deadline: now.Add(lease), released: make(chan struct{}), cooldownEnded: make(chan struct{}),
		expiryTimer: time.AfterFunc(lease, func() { t.ReleaseLock(request.Ticket) }), maxDeadline: now.Add(maxLease), reservation: reservation,
	}
	for _, b := range barriers {
		b.addMember(lock)
	}
	t.maxSequence = max(t.maxSequence, request.Sequence)
	t.locks[request.Ticket], t.periodMembers[lock] = lock, struct{}{}
	for proposal := range t.proposals {
		// The holder of the lock that blocks proposal may come to wait for the retry.
		if request.isRetry() && slices.ContainsFunc(proposal.blockingLocks, func(other *prefixLock) bool { return !other.isRetry() && other.releaseTime.IsZero() }) {
			continue
		}
		if _, isCovered := request.findCoveringPrefix(proposal.sortedKeys); isCovered {
			if proposal.ended == nil {
				proposal.ended = make(chan struct{})
			}
			earlierProposals = append(earlierProposals, proposal.ended)
		}
	}
	return earlierProposals, true
}

// GetNextSequence returns a LockRequest.Sequence above all that t has seen or returned.
func (t *LockTable) GetNextSequence() uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.maxSequence++
	return t.maxSequence
}

// HasLock reports whether ticket has a lock.
func (t *LockTable) HasLock(ticket Ticket) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.locks[ticket] != nil
}

// CoversKey reports whether ticket has a lock on a prefix of key.
func (t *LockTable) CoversKey(ticket Ticket, key string) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	lock := t.locks[ticket]
	return lock != nil && coversAllKeys(lock.Prefixes, []string{key})
}

// ListRetryLocks returns the locks of retries that overlap prefix.
func (t *LockTable) ListRetryLocks(prefix string) (locks WaitSet) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, lock := range t.locks {
		if lock.isRetry() && hasOverlap(lock.Prefixes, []string{prefix}) {
			locks = append(locks, lock.released)
		}
	}
	return locks
}

// RenewLock makes a lock last for at least LockLease from now, within MaxLockHold. It ignores an unknown ticket.
func (t *LockTable) RenewLock(ticket Ticket) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if lock := t.locks[ticket]; lock != nil {
		if lease := min(LockLease, time.Until(lock.maxDeadline)); lease > max(time.Until(lock.deadline), 0) {
			lock.deadline = time.Now().Add(lease)
			lock.expiryTimer.Reset(lease)
		}
	}
}

// ReleaseLock ignores an unknown ticket.
func (t *LockTable) ReleaseLock(ticket Ticket) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if lock := t.locks[ticket]; lock != nil {
		delete(t.locks, ticket)
		lock.expiryTimer.Stop()
		close(lock.released)
		for _, b := range lock.barriers {
			b.heldCount--
		}
		t.startCooldown(lock)
	}
}

// BeginProposal registers a commit that writes sortedKeys and has ticket, which may be 0. The caller must call EndProposal.
func (t *LockTable) BeginProposal(sortedKeys []string, ticket Ticket) *Proposal {
	return t.addProposal(sortedKeys, ticket, false)
}

// BeginRetryProposal is BeginProposal for a retry, which does not wait for the locks of retries.
func (t *LockTable) BeginRetryProposal(sortedKeys []string, ticket Ticket) *Proposal {
	return t.addProposal(sortedKeys, ticket, true)
}

func (t *LockTable) addProposal(sortedKeys []string, ticket Ticket, isRetry bool) *Proposal {
	proposal := &Proposal{sortedKeys: sortedKeys}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	own := t.locks[ticket]
	for _, lock := range t.locks {
		if isRetry && lock.isRetry() {
			continue
		}
		if _, isCovered := lock.findCoveringPrefix(sortedKeys); isCovered && (own == nil || lock.hasPriorityOver(&own.LockRequest)) {
			proposal.blockingLocks = append(proposal.blockingLocks, lock)
		}
	}
	if t.proposals == nil {
		t.proposals = map[*Proposal]struct{}{}
	}
	t.proposals[proposal] = struct{}{}
	return proposal
}

// EndProposal ignores a nil proposal.
func (t *LockTable) EndProposal(proposal *Proposal) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if delete(t.proposals, proposal); proposal != nil && proposal.ended != nil {
		close(proposal.ended)
	}
}

// IsBlocked reports whether WaitForLocks may wait.
func (p *Proposal) IsBlocked() bool { return len(p.blockingLocks) > 0 }

// WaitForLocks returns nil when the record may be proposed, or Overloaded once MaxHold has passed or ctx has ended.
func (p *Proposal) WaitForLocks(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, MaxHold)
	defer cancel()
	for _, lock := range p.blockingLocks {
		select {
		case <-lock.released:
		case <-ctx.Done():
			prefix, _ := lock.findCoveringPrefix(p.sortedKeys)
			return errcode.New(errcode.Overloaded, "a transaction has locked the prefix %q for at most %v; retry later", prefix, MaxLockHold)
		}
	}
	return nil
}
