package changejournal

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/lifetime"
)

// notifier matches each appended commit once against the ranges of all subscriptions.
type notifier struct {
	// signal announces a block or a change of ranges, while isActive.
	signal   lifetime.Signal
	isActive atomic.Bool

	// mutex is taken before that of the journal.
	mutex  sync.Mutex
	groups groupIndex
	// through is the last matched version, and ranges are those that the journal followed then.
	through keyspace.Version
	ranges  keyspace.RangeSet
}

// waiterGroup holds the subscriptions of one range set. It leaves the index when it is woken.
type waiterGroup struct {
	ranges keyspace.RangeSet
	// start is that of the first subscription.
	start           keyspace.Version
	subscriberCount int
	woken           chan struct{}
	isWoken         bool
	// idleThrough is, once isWoken, the last version through which no commit matched.
	idleThrough keyspace.Version
}

// Subscription is one wait for a commit in a range. Commits elsewhere cost it nothing.
type Subscription struct {
	journal *Journal
	group   *waiterGroup
	// start is the version above which commits wake the subscription.
	start keyspace.Version
}

// Subscribe returns a subscription to the commits in subscribed that are appended from now on. The
// caller must close it.
func (j *Journal) Subscribe(subscribed keyspace.RangeSet) *Subscription {
	n := &j.notifier
	n.mutex.Lock()
	defer n.mutex.Unlock()
	j.mutex.Lock()
	start, ranges := j.through, j.ranges
	if !n.isActive.Swap(true) {
		n.through, n.ranges = start, ranges
	}
	j.mutex.Unlock()
	group := n.groups.getOrAddGroup(subscribed)
	if group.subscriberCount++; group.start == 0 {
		group.start = start
	}
	if !ranges.CoversSet(subscribed) {
		n.wakeGroup(group, 0)
	}
	return &Subscription{journal: j, group: group, start: start}
}

// Close ends the subscription. It allows a nil receiver.
func (s *Subscription) Close() {
	if s == nil {
		return
	}
	n := &s.journal.notifier
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if s.group.subscriberCount--; s.group.subscriberCount == 0 && !s.group.isWoken {
		n.groups.removeGroup(s.group)
	}
}

// WaitForCommit waits until the range may have a commit above after, timeout passes or ctx ends. It
// returns at once if the caller has yet to read commits that precede the subscription.
//
// The range has no commit in (after, idleThrough]. If isWoken, a further wait needs a new subscription.
func (s *Subscription) WaitForCommit(ctx context.Context, after keyspace.Version, timeout time.Duration) (idleThrough keyspace.Version, isWoken bool) {
	if after >= s.start {
		lifetime.Signal(s.group.woken).WaitWithTimeout(ctx, timeout)
	}
	j, n := s.journal, &s.journal.notifier
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if idleThrough = n.through; s.group.isWoken {
		idleThrough = s.group.idleThrough
	}
	j.mutex.Lock()
	defer j.mutex.Unlock()
	// The absence of a match proves nothing for blocks that omitted a part of the range.
	if after < s.start || after < j.coverage.GetMaxOfSet(s.group.ranges) {
		return after, s.group.isWoken
	}
	return max(after, min(idleThrough, j.through)), s.group.isWoken
}

// RunNotifier wakes subscriptions until ctx ends. It keeps that work off the goroutine that appends.
func (j *Journal) RunNotifier(ctx context.Context) {
	for j.notifier.signal.Wait(ctx) {
		j.matchAppendedCommits()
	}
}

func (j *Journal) matchAppendedCommits() {
	n := &j.notifier
	n.mutex.Lock()
	defer n.mutex.Unlock()
	j.mutex.Lock()
	recent, recentAfter, through, ranges := j.recent, j.recentAfter, j.through, j.ranges
	j.mutex.Unlock()
	if n.through < recentAfter {
		n.wakeGroupsOutside(nil)
	} else if !slices.Equal(ranges, n.ranges) {
		n.wakeGroupsOutside(ranges)
	}
	_, commits := SplitCommits(recent, n.through)
	for _, commit := range commits {
		n.groups.visitMatches(commit.Mutations, func(group *waiterGroup) {
			if commit.Version > group.start {
				n.wakeGroup(group, commit.Version-1)
			}
		})
	}
	n.through, n.ranges = through, ranges
	n.isActive.Store(len(n.groups.byPrefix) > 0)
}

// WakeSubscriptions ends every wait.
func (j *Journal) WakeSubscriptions() {
	j.notifier.mutex.Lock()
	defer j.notifier.mutex.Unlock()
	j.notifier.wakeGroupsOutside(nil)
}

func (n *notifier) announceChange() {
	if n.isActive.Load() {
		n.signal.Send()
	}
}

// wakeGroupsOutside wakes the groups that ranges does not cover.
func (n *notifier) wakeGroupsOutside(ranges keyspace.RangeSet) {
	for _, groups := range n.groups.byPrefix {
		for _, group := range slices.Backward(groups) {
			if !ranges.CoversSet(group.ranges) {
				n.wakeGroup(group, n.through)
			}
		}
	}
}

func (n *notifier) wakeGroup(group *waiterGroup, idleThrough keyspace.Version) {
	n.groups.removeGroup(group)
	group.isWoken, group.idleThrough = true, idleThrough
	close(group.woken)
}
