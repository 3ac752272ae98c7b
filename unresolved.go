package quire

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
)

// maxUnresolvedCount is the size of unresolvedCommits above which each commit resolves the oldest.
const maxUnresolvedCount = 1024

// unresolvedCommit is a call of Transact that has returned ErrOutcomeUnknown.
type unresolvedCommit struct {
	id       string
	snapshot Version
	// keys is sorted, and none is a prefix of another.
	keys []string
}

// unresolvedCommits holds those of one client, oldest first. Nobody can resend them, but their requests may
// still be in flight, and would then undo a newer write of the same client.
type unresolvedCommits struct {
	mutex   sync.RWMutex
	commits []unresolvedCommit
}

func (u *unresolvedCommits) addCommit(tx *Tx) {
	var keys []string
	for index := range tx.writes {
		switch w := &tx.writes[index]; w.kind {
		case writeCopy:
			keys = append(keys, w.destination)
		case writeMove:
			keys = append(keys, w.key, w.destination)
		default:
			keys = append(keys, w.key)
		}
	}
	slices.Sort(keys)
	added := unresolvedCommit{id: tx.id, snapshot: tx.session.version}
	for _, key := range keys {
		// A key that tx has read counts too: a recursive delete does not write it if it is absent.
		if !added.overlapsKey(key) {
			added.keys = append(added.keys, key)
		}
	}
	if len(added.keys) > 0 {
		u.mutex.Lock()
		defer u.mutex.Unlock()
		u.commits = append(u.commits, added)
	}
}

// overlapsKey treats key and the nearest of c.keys as prefixes, as they are in a recursive write.
func (c *unresolvedCommit) overlapsKey(key string) bool {
	index, _ := slices.BinarySearch(c.keys, key)
	return index < len(c.keys) && strings.HasPrefix(c.keys[index], key) || index > 0 && strings.HasPrefix(key, c.keys[index-1])
}

func (c *unresolvedCommit) overlapsWrite(w write) bool {
	return c.overlapsKey(w.key) || (w.kind == writeMove || w.kind == writeCopy) && c.overlapsKey(w.destination)
}

func (u *unresolvedCommits) findOverlappingCommits(writes []write) (found []unresolvedCommit) {
	u.mutex.RLock()
	defer u.mutex.RUnlock()
	for index, commit := range u.commits {
		if index == 0 && len(u.commits) > maxUnresolvedCount || slices.ContainsFunc(writes, commit.overlapsWrite) {
			found = append(found, commit)
		}
	}
	return found
}

// resolveEarlierCommits decides every unresolved commit that could undo one of writes.
func (c *Client) resolveEarlierCommits(ctx context.Context, writes []write) error {
	u := &c.unresolved
	for _, earlier := range u.findOverlappingCommits(writes) {
		id := earlier.id
		if _, err := c.ResolveOutcome(ctx, id, earlier.snapshot); err != nil && !errors.Is(err, ErrOutcomeExpired) && !errors.Is(err, ErrSnapshotTooOld) && !errors.Is(err, ErrInvalidArgument) {
			failure := convertError(err)
			if failure.ID, failure.Snapshot = "", 0; failure.Code == CodeOutcomeUnknown {
				failure.Code = CodeUnavailable
			}
			failure.Message = "nothing was sent, because the earlier transaction " + id + " of the same keys could not be resolved: " + failure.Message
			return failure
		}
		u.mutex.Lock()
		u.commits = slices.DeleteFunc(u.commits, func(commit unresolvedCommit) bool { return commit.id == id })
		u.mutex.Unlock()
	}
	return nil
}
