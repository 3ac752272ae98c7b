package gateway

import (
	"slices"
	"sync"
	"time"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/gateway/commit/pipeline"
	"github.com/palisade-docs/quire/internal/ordering/certifier"
	"github.com/palisade-docs/quire/internal/ordering/sequencer"
	"github.com/palisade-docs/quire/internal/rpc/api"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

const (
	// groupTimeout bounds the wait of a group's members for each other.
	groupTimeout = 150 * time.Millisecond
	// groupRetention is how long a late member of a closed group aborts without a wait.
	groupRetention = 2 * time.Second
)

// writeGroups collects the commits of each quirev1.WriteGroup, so that they are consecutive records of one log entry.
type writeGroups struct {
	mutex  sync.Mutex
	groups map[uint64]*writeGroup
}

// writeGroup is guarded by writeGroups.mutex until closed is closed, and constant afterwards.
type writeGroup struct {
	members      []*groupMember
	missingCount int
	closed       chan struct{}
}

type groupMember struct {
	attempt *commitAttempt
	item    pipeline.Item
	// decided receives one value: true once the fields below are set, or false if the member is in no log entry.
	decided    chan bool
	decision   sequencer.Decision
	entryIndex int
}

// closeGroup releases the members that no leader will.
func (g *writeGroup) closeGroup() {
	g.missingCount = 0
	if close(g.closed); g.members[0] == nil {
		excludeMembers(g.members)
	}
}

func excludeMembers(members []*groupMember) {
	for _, member := range members {
		if member != nil {
			member.decided <- false
		}
	}
}

// addMember returns nil if the group is closed, or position is invalid or taken.
func (w *writeGroups) addMember(position *quirev1.WriteGroup, member *groupMember) *writeGroup {
	if position.Index >= position.Size || position.Size > api.MaxWriteGroupSize {
		return nil
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	group := w.groups[position.Id]
	if group == nil {
		group = w.openGroup(position.Id, int(position.Size))
	}
	if group.missingCount == 0 || int(position.Size) != len(group.members) || group.members[position.Index] != nil {
		return nil
	}
	group.members[position.Index] = member
	if group.missingCount--; group.missingCount == 0 {
		group.closeGroup()
	}
	return group
}

func (w *writeGroups) openGroup(id uint64, size int) *writeGroup {
	group := &writeGroup{members: make([]*groupMember, size), missingCount: size, closed: make(chan struct{})}
	if w.groups == nil {
		w.groups = map[uint64]*writeGroup{}
	}
	w.groups[id] = group
	time.AfterFunc(groupTimeout, func() {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		if group.missingCount > 0 {
			group.closeGroup()
		}
		// The members are no longer covered by the memory of their requests.
		w.groups[id] = &writeGroup{}
		time.AfterFunc(groupRetention, func() {
			w.mutex.Lock()
			defer w.mutex.Unlock()
			delete(w.groups, id)
		})
	})
	return group
}

// selectFollowers returns the longest chain after leader that fits a batch, and releases the other members.
func (g *writeGroup) selectFollowers(leader *groupMember) []*groupMember {
	<-g.closed
	first, byteCount, endIndex := &leader.attempt.record, len(leader.item.Record)+len(leader.item.Bundle), 1
	for ; endIndex < len(g.members) && g.members[endIndex] != nil; endIndex++ {
		member := g.members[endIndex]
		record := &member.attempt.record
		if byteCount += len(member.item.Record) + len(member.item.Bundle); byteCount > pipeline.MaxBatchBytes || len(member.attempt.planner.uncheckedKeys) > 0 ||
			record.Snapshot != first.Snapshot || !slices.Equal(listOverwrittenReads(record), listOverwrittenReads(first)) ||
			!slices.Equal(record.WriteKeys, first.WriteKeys) || !certifier.EncodedRecord(member.item.Record).MarkChained() {
			break
		}
	}
	excludeMembers(g.members[endIndex:])
	return g.members[1:endIndex]
}

func listOverwrittenReads(record *certifier.Record) []string {
	return slices.DeleteFunc(slices.Clone(record.ReadKeys), func(key string) bool {
		_, isWritten := slices.BinarySearch(record.WriteKeys, key)
		return !isWritten
	})
}

// addFollowers chains followers to item. Its record then validates their reads too, since a chained record cannot.
func addFollowers(item *pipeline.Item, record *certifier.Record, followers []*groupMember) {
	for _, follower := range followers {
		item.Followers, record.ReadKeys = append(item.Followers, follower.item), append(record.ReadKeys, follower.attempt.record.ReadKeys...)
		record.ReadRanges = keyspace.RangeSet(record.ReadRanges).Union(follower.attempt.record.ReadRanges)
	}
	if len(followers) > 0 {
		record.ReadKeys = sortDistinct(record.ReadKeys)
		item.Record = certifier.AppendRecord(nil, record)
	}
}

// collectFollowers returns the members that the first commit of a write group submits with its item, or none without a group.
func (w *writeGroups) collectFollowers(attempt *commitAttempt, item pipeline.Item) []*groupMember {
	if attempt.group == nil {
		return nil
	}
	leader := &groupMember{attempt: attempt, item: item}
	if group := w.addMember(attempt.group, leader); group != nil {
		return group.selectFollowers(leader)
	}
	return nil
}

// submitFollower waits for the first member of the group to submit item, and otherwise logs an abort.
func (g *Gateway) submitFollower(attempt *commitAttempt, item pipeline.Item) (certifier.Outcome, keyspace.Version, error) {
	member := &groupMember{attempt: attempt, item: item, decided: make(chan bool, 1)}
	if g.groups.addMember(attempt.group, member) != nil && <-member.decided {
		return pipeline.GetOutcome(member.decision, member.entryIndex)
	}
	return g.resolveAttempt(attempt)
}

// resolveAttempt logs an abort for attempt, unless it has a decision.
func (g *Gateway) resolveAttempt(attempt *commitAttempt) (certifier.Outcome, keyspace.Version, error) {
	record := certifier.Record{ID: attempt.record.ID, Snapshot: attempt.record.Snapshot, IsResolve: true}
	return g.batcher.SubmitItem(pipeline.Item{Record: certifier.AppendRecord(nil, &record), Deadline: attempt.deadline})
}
