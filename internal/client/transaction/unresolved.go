package transaction

import (
	"cmp"
	"container/list"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/RaduBerinde/btreemap"

	"github.com/palisade-docs/quire/internal/base/keyspace"
)

// maxUnresolvedCount is the size of UnresolvedCommits above which each commit resolves one of the oldest.
const maxUnresolvedCount = 1024

// UnresolvedCommit is a call of Transact that has returned ErrOutcomeUnknown.
type UnresolvedCommit struct {
	ID       string
	Snapshot keyspace.Version
	sequence uint64
	// keys is sorted, and none is a prefix of another.
	keys []string
	// element is in UnresolvedCommits.unclaimed, or nil. It, isResolved and resolution need that struct's mutex.
	element    *list.Element
	isResolved bool
	// resolution is the latest attempt, or nil.
	resolution *Resolution
}

// Resolution is one call of ResolveOutcome, which all overlapping transactions share. Err is set when Done is closed.
type Resolution struct {
	Done chan struct{}
	Err  error
}

type unresolvedKey struct {
	key      string
	sequence uint64
}

func compareUnresolvedKeys(a, b unresolvedKey) int {
	return cmp.Or(strings.Compare(a.key, b.key), cmp.Compare(a.sequence, b.sequence))
}

// UnresolvedCommits holds those of one client. Nobody can resend them, but their requests may still be in flight, and
// would then undo a newer write of the same client. A stall leaves thousands, so the cost of a commit must not grow
// with their number. See journal/bugs/bug-unresolved-commits-collapse.md.
type UnresolvedCommits struct {
	hasCommits atomic.Bool

	mutex        sync.RWMutex
	lastSequence uint64
	byKey        *btreemap.BTreeMap[unresolvedKey, *UnresolvedCommit]
	// unclaimed has the commits that no call is resolving, oldest first.
	unclaimed list.List
}

// IsEmpty takes no lock.
func (u *UnresolvedCommits) IsEmpty() bool { return !u.hasCommits.Load() }

// AddCommit sorts the written keys. All count as prefixes, as they are in a recursive write.
func (u *UnresolvedCommits) AddCommit(id string, snapshot keyspace.Version, keys []string) {
	added := &UnresolvedCommit{ID: id, Snapshot: snapshot}
	slices.Sort(keys)
	for index, key := range keys {
		if index == 0 || !strings.HasPrefix(key, added.keys[len(added.keys)-1]) {
			added.keys = append(added.keys, key)
		}
	}
	if len(added.keys) == 0 {
		return
	}
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.byKey == nil {
		u.byKey = btreemap.New[unresolvedKey, *UnresolvedCommit](16, compareUnresolvedKeys)
	}
	u.lastSequence++
	added.sequence, added.element = u.lastSequence, u.unclaimed.PushBack(added)
	for _, key := range added.keys {
		u.byKey.ReplaceOrInsert(unresolvedKey{key, added.sequence}, added)
	}
	u.hasCommits.Store(true)
}

// visitOverlapsLocked visits the commit of each key that starts with key, or that key starts with, while visit returns true.
func (u *UnresolvedCommits) visitOverlapsLocked(key string, visit func(*UnresolvedCommit) bool) (isComplete bool) {
	for next, commit := range u.byKey.Ascend(btreemap.GE(unresolvedKey{key: key}), btreemap.Max[unresolvedKey]()) {
		if !strings.HasPrefix(next.key, key) {
			break
		} else if !visit(commit) {
			return false
		}
	}
	// Every prefix of key that is below a predecessor of key is also a prefix of that predecessor.
	for bound, hasMore := (unresolvedKey{key: key}), true; hasMore; {
		hasMore = false
		for next, commit := range u.byKey.Descend(btreemap.LT(bound), btreemap.Min[unresolvedKey]()) {
			if length := keyspace.GetCommonPrefixLength(next.key, key); length < len(next.key) {
				bound, hasMore = unresolvedKey{key[:length], u.lastSequence + 1}, true
				break
			} else if !visit(commit) {
				return false
			}
		}
	}
	return true
}

// findOverlappingLocked may return a commit several times. One search for the common prefix decides most calls.
func (u *UnresolvedCommits) findOverlappingLocked(keys []string) (found []*UnresolvedCommit) {
	if len(keys) == 0 {
		return nil
	}
	commonPrefix := keys[0][:keyspace.GetCommonPrefixLength(slices.Min(keys), slices.Max(keys))]
	if u.visitOverlapsLocked(commonPrefix, func(*UnresolvedCommit) bool { return false }) {
		return nil
	}
	for _, key := range keys {
		u.visitOverlapsLocked(key, func(commit *UnresolvedCommit) bool {
			found = append(found, commit)
			return true
		})
	}
	return found
}

// ClaimCommits returns the commits that overlap keys, oldest first, or else one that exceeds maxUnresolvedCount.
func (u *UnresolvedCommits) ClaimCommits(keys []string) []*UnresolvedCommit {
	if u.IsEmpty() {
		return nil
	}
	u.mutex.RLock()
	found, unclaimedCount := u.findOverlappingLocked(keys), u.unclaimed.Len()
	u.mutex.RUnlock()
	if len(found) == 0 && unclaimedCount <= maxUnresolvedCount {
		return nil
	}
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if len(found) == 0 && u.unclaimed.Len() > maxUnresolvedCount {
		found = append(found, u.unclaimed.Front().Value.(*UnresolvedCommit))
	}
	slices.SortFunc(found, func(a, b *UnresolvedCommit) int { return cmp.Compare(a.sequence, b.sequence) })
	found = slices.Compact(found)
	for _, commit := range found {
		u.claimCommitLocked(commit)
	}
	return found
}

func (u *UnresolvedCommits) claimCommitLocked(commit *UnresolvedCommit) {
	if commit.element != nil {
		u.unclaimed.Remove(commit.element)
		commit.element = nil
	}
}

// ReleaseCommits takes results of ClaimCommits that the caller could not resolve.
func (u *UnresolvedCommits) ReleaseCommits(commits []*UnresolvedCommit) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	for _, commit := range slices.Backward(commits) {
		u.releaseCommitLocked(commit)
	}
}

func (u *UnresolvedCommits) releaseCommitLocked(commit *UnresolvedCommit) {
	if commit.element == nil && !commit.isResolved {
		commit.element = u.unclaimed.PushFront(commit)
	}
}

// ShareResolution returns the running or successful Resolution of commit. If it is new, the caller performs it and calls EndResolution.
func (u *UnresolvedCommits) ShareResolution(commit *UnresolvedCommit) (shared *Resolution, isNew bool) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if isNew = commit.resolution == nil; isNew {
		commit.resolution = &Resolution{Done: make(chan struct{})}
	}
	return commit.resolution, isNew
}

// EndResolution removes commit, or after an error leaves it to a later claim.
func (u *UnresolvedCommits) EndResolution(commit *UnresolvedCommit, err error) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	defer close(commit.resolution.Done)
	if commit.resolution.Err = err; err != nil {
		commit.resolution = nil
		u.releaseCommitLocked(commit)
		return
	}
	u.claimCommitLocked(commit)
	commit.isResolved = true
	for _, key := range commit.keys {
		u.byKey.Delete(unresolvedKey{key, commit.sequence})
	}
	u.hasCommits.Store(u.byKey.Len() > 0)
}
