package quire

import (
	"cmp"
	"container/list"
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/RaduBerinde/btreemap"

	"github.com/palisade-docs/quire/internal/base/keyspace"
)

const (
	// maxUnresolvedCount is the size of unresolvedCommits above which each commit resolves one of the oldest.
	maxUnresolvedCount = 1024
	// maxConcurrentResolutionCount bounds the resolutions that one transaction starts at once.
	maxConcurrentResolutionCount = 16
)

// unresolvedCommit is a call of Transact that has returned ErrOutcomeUnknown.
type unresolvedCommit struct {
	id       string
	snapshot Version
	sequence uint64
	// keys is sorted, and none is a prefix of another.
	keys []string
	// element is in unresolvedCommits.unclaimed, or nil. It, isResolved and resolution need that struct's mutex.
	element    *list.Element
	isResolved bool
	// resolution is the latest attempt, or nil.
	resolution *resolution
}

// resolution is one call of ResolveOutcome, which all overlapping transactions share. err is set when done is closed.
type resolution struct {
	done chan struct{}
	err  error
}

type unresolvedKey struct {
	key      string
	sequence uint64
}

func compareUnresolvedKeys(a, b unresolvedKey) int {
	return cmp.Or(strings.Compare(a.key, b.key), cmp.Compare(a.sequence, b.sequence))
}

// unresolvedCommits holds those of one client. Nobody can resend them, but their requests may still be in flight, and
// would then undo a newer write of the same client. A stall leaves thousands, so the cost of a commit must not grow
// with their number. See journal/bugs/bug-unresolved-commits-collapse.md.
type unresolvedCommits struct {
	hasCommits atomic.Bool

	mutex        sync.RWMutex
	lastSequence uint64
	byKey        *btreemap.BTreeMap[unresolvedKey, *unresolvedCommit]
	// unclaimed has the commits that no call is resolving, oldest first.
	unclaimed list.List
}

// listWrittenKeys returns keys that count as prefixes, as they are in a recursive write. A key that the transaction has
// read counts too: a recursive delete does not write it if it is absent.
func listWrittenKeys(writes []write) []string {
	var keys, shortestKeys []string
	for index := range writes {
		switch w := &writes[index]; w.kind {
		case writeCopy:
			keys = append(keys, w.destination)
		case writeMove:
			keys = append(keys, w.key, w.destination)
		default:
			keys = append(keys, w.key)
		}
	}
	slices.Sort(keys)
	for index, key := range keys {
		if index == 0 || !strings.HasPrefix(key, shortestKeys[len(shortestKeys)-1]) {
			shortestKeys = append(shortestKeys, key)
		}
	}
	return shortestKeys
}

func (u *unresolvedCommits) addCommit(tx *Tx) {
	added := &unresolvedCommit{id: tx.id, snapshot: tx.session.version, keys: listWrittenKeys(tx.writes)}
	if len(added.keys) == 0 {
		return
	}
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.byKey == nil {
		u.byKey = btreemap.New[unresolvedKey, *unresolvedCommit](16, compareUnresolvedKeys)
	}
	u.lastSequence++
	added.sequence, added.element = u.lastSequence, u.unclaimed.PushBack(added)
	for _, key := range added.keys {
		u.byKey.ReplaceOrInsert(unresolvedKey{key, added.sequence}, added)
	}
	u.hasCommits.Store(true)
}

// visitOverlapsLocked visits the commit of each key that starts with key, or that key starts with, while visit returns true.
func (u *unresolvedCommits) visitOverlapsLocked(key string, visit func(*unresolvedCommit) bool) (isComplete bool) {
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
func (u *unresolvedCommits) findOverlappingLocked(writes []write) (found []*unresolvedCommit) {
	keys := make([]string, 0, 16)
	for index := range writes {
		w := &writes[index]
		if keys = append(keys, w.key); w.kind == writeMove || w.kind == writeCopy {
			keys = append(keys, w.destination)
		}
	}
	if len(keys) == 0 {
		return nil
	}
	commonPrefix := keys[0][:keyspace.GetCommonPrefixLength(slices.Min(keys), slices.Max(keys))]
	if u.visitOverlapsLocked(commonPrefix, func(*unresolvedCommit) bool { return false }) {
		return nil
	}
	for _, key := range keys {
		u.visitOverlapsLocked(key, func(commit *unresolvedCommit) bool {
			found = append(found, commit)
			return true
		})
	}
	return found
}

// claimCommits returns the commits that overlap writes, oldest first, or else one that exceeds maxUnresolvedCount.
func (u *unresolvedCommits) claimCommits(writes []write) []*unresolvedCommit {
	if !u.hasCommits.Load() {
		return nil
	}
	u.mutex.RLock()
	found, unclaimedCount := u.findOverlappingLocked(writes), u.unclaimed.Len()
	u.mutex.RUnlock()
	if len(found) == 0 && unclaimedCount <= maxUnresolvedCount {
		return nil
	}
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if len(found) == 0 && u.unclaimed.Len() > maxUnresolvedCount {
		found = append(found, u.unclaimed.Front().Value.(*unresolvedCommit))
	}
	slices.SortFunc(found, func(a, b *unresolvedCommit) int { return cmp.Compare(a.sequence, b.sequence) })
	found = slices.Compact(found)
	for _, commit := range found {
		u.claimCommitLocked(commit)
	}
	return found
}

func (u *unresolvedCommits) claimCommitLocked(commit *unresolvedCommit) {
	if commit.element != nil {
		u.unclaimed.Remove(commit.element)
		commit.element = nil
	}
}

// releaseCommits takes results of claimCommits that the caller could not resolve.
func (u *unresolvedCommits) releaseCommits(commits []*unresolvedCommit) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	for _, commit := range slices.Backward(commits) {
		if commit.element == nil && !commit.isResolved {
			commit.element = u.unclaimed.PushFront(commit)
		}
	}
}

func (u *unresolvedCommits) removeCommit(commit *unresolvedCommit) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.claimCommitLocked(commit)
	commit.isResolved = true
	for _, key := range commit.keys {
		u.byKey.Delete(unresolvedKey{key, commit.sequence})
	}
	u.hasCommits.Store(u.byKey.Len() > 0)
}

// beginResolution returns the running or successful resolution of earlier, or else starts one. That outlives its caller,
// or callers with short deadlines would each add a record to the log and never learn the result.
func (c *Client) beginResolution(earlier *unresolvedCommit) *resolution {
	u := &c.unresolved
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if earlier.resolution != nil {
		return earlier.resolution
	}
	own := &resolution{done: make(chan struct{})}
	earlier.resolution = own
	if !c.tasks.Start(func(ctx context.Context) {
		defer close(own.done)
		_, err := c.ResolveOutcome(ctx, earlier.id, earlier.snapshot)
		if err == nil || errors.Is(err, ErrOutcomeExpired) || errors.Is(err, ErrSnapshotTooOld) || errors.Is(err, ErrInvalidArgument) {
			u.removeCommit(earlier)
			return
		}
		own.err = err
		u.mutex.Lock()
		earlier.resolution = nil
		u.mutex.Unlock()
		u.releaseCommits([]*unresolvedCommit{earlier})
	}) {
		own.err = newClientClosedError()
		close(own.done)
	}
	return own
}

// resolveEarlierCommits decides every unresolved commit that could undo one of writes.
func (c *Client) resolveEarlierCommits(ctx context.Context, writes []write) error {
	for claimed := c.unresolved.claimCommits(writes); len(claimed) > 0; {
		group := claimed[:min(len(claimed), maxConcurrentResolutionCount)]
		claimed = claimed[len(group):]
		resolutions := make([]*resolution, len(group))
		for index, earlier := range group {
			resolutions[index] = c.beginResolution(earlier)
		}
		for index, pending := range resolutions {
			var failure Error
			select {
			case <-pending.done:
				if pending.err == nil {
					continue
				}
				failure = *convertError(pending.err)
			case <-ctx.Done():
				failure = *newContextError(ctx)
			}
			c.unresolved.releaseCommits(claimed)
			if failure.ID, failure.Snapshot = "", 0; failure.Code == CodeOutcomeUnknown {
				failure.Code = CodeUnavailable
			}
			failure.Message = "nothing was sent, because the earlier transaction " + group[index].id + " of the same keys could not be resolved: " + failure.Message
			return &failure
		}
	}
	return nil
}
