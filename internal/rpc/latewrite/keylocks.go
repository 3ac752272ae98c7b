package latewrite

import (
	"cmp"
	"container/list"
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/rpc/api"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// KeyLocks orders a gateway's writes of each key by arrival. They would otherwise abort each other. The holder
// of a lock commits the writes of its class behind it in the same log entry, so that a long queue is no stall.
// The zero value is ready for use.
type KeyLocks struct {
	mutex sync.Mutex
	locks map[string]*keyLock
}

// keyLock is guarded by KeyLocks.mutex.
type keyLock struct {
	// queue has a *queuedWrite for the holder and for each waiter.
	queue list.List
	// committedVersion is the latest of the writes that have left queue.
	committedVersion uint64
	// writtenVersion is the latest argument of Guard.RecordKeyVersion.
	writtenVersion uint64
}

type queuedWrite struct {
	locks   *KeyLocks
	lock    *keyLock
	element *list.Element
	granted chan struct{}
	// invitations is nil if the write joins no group. It holds at most the latest.
	invitations chan Invitation
	groupClass  string
	// hasLeftGroups makes each later group end before the write.
	hasLeftGroups bool
	// outageErr is the lasting refusal of an earlier holder. It is set before granted is closed.
	outageErr error
}

// Invitation asks a waiting write for one attempt at Snapshot, as a member of Group.
type Invitation struct {
	Snapshot uint64
	Group    *quirev1.WriteGroup
}

// LockKey waits up to timeout for the earlier writes of key. The request of guard may replace those however
// long it waits. It also returns once guard.JoinGroup has returned true. unlock takes the version of the request's commit, or 0,
// and its error. A lasting refusal applies to all queued writes, which would otherwise wait for theirs in turn.
func (k *KeyLocks) LockKey(ctx context.Context, key string, guard *Guard, timeout time.Duration) (unlock func(committedVersion uint64, err error), err error) {
	// A request that is already late may be behind a newer one.
	guard.endStep()
	isInArrivalOrder := !guard.hasStalled
	write := &queuedWrite{locks: k, granted: make(chan struct{}), groupClass: guard.GroupClass}
	if guard.queued = write; isInArrivalOrder && guard.JoinGroup != nil {
		write.invitations = make(chan Invitation, 1)
	}
	lock := k.addWrite(key, write)
	unlock = func(committedVersion uint64, err error) { k.removeWrite(key, write, committedVersion, err) }
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for {
		select {
		case <-write.granted:
			if write.outageErr != nil {
				unlock(0, write.outageErr)
				return nil, write.outageErr
			}
			if k.mutex.Lock(); isInArrivalOrder {
				guard.ConfirmVersion(lock.committedVersion)
			}
			writtenVersion := lock.writtenVersion
			if k.mutex.Unlock(); guard.HasStalled() && guard.knownVersion < writtenVersion {
				unlock(0, nil)
				return nil, NewOvertakenError(key, writtenVersion)
			}
			return unlock, nil
		case invitation := <-write.invitations:
			if err := guard.CheckAttempt(ctx, invitation.Snapshot); err != nil {
				unlock(0, nil)
				return nil, err
			}
			if guard.JoinGroup(invitation) {
				return unlock, nil
			}
		case <-ctx.Done():
			unlock(0, nil)
			return nil, errcode.New(errcode.Unavailable, "the earlier writes of key %q did not end within %v", key, timeout)
		}
	}
}

func (k *KeyLocks) addWrite(key string, write *queuedWrite) *keyLock {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if k.locks == nil {
		k.locks = map[string]*keyLock{}
	}
	lock := k.locks[key]
	if lock == nil {
		lock = &keyLock{}
		k.locks[key] = lock
		close(write.granted)
	}
	write.lock, write.element = lock, lock.queue.PushBack(write)
	return lock
}

func (k *KeyLocks) removeWrite(key string, write *queuedWrite, committedVersion uint64, err error) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	lock := k.locks[key]
	isHolder := lock.queue.Front() == write.element
	lock.committedVersion = max(lock.committedVersion, committedVersion)
	if lock.queue.Remove(write.element); lock.queue.Len() == 0 {
		delete(k.locks, key)
	} else if isHolder {
		next := lock.queue.Front().Value.(*queuedWrite)
		if err != nil && errcode.From(err).IsLasting {
			next.outageErr = cmp.Or[error](write.outageErr, &errcode.Error{
				Code: errcode.Unavailable, IsLasting: true, Message: fmt.Sprintf("the write of key %q was not attempted, because the previous one failed: %s", key, errcode.From(err).Message),
			})
		}
		next.dropInvitation()
		close(next.granted)
	}
}

func (w *queuedWrite) dropInvitation() {
	select {
	case <-w.invitations:
	default:
	}
}

// RecordKeyVersion reports that version wrote the key for which the request has queued, if any. LockKey then refuses the stalled
// writes that this has overtaken. If each made an attempt, those behind them would stall too, without end.
func (g *Guard) RecordKeyVersion(version uint64) {
	if g == nil || g.queued == nil {
		return
	}
	g.queued.locks.mutex.Lock()
	defer g.queued.locks.mutex.Unlock()
	g.queued.lock.writtenVersion = max(g.queued.lock.writtenVersion, version)
}

// NewOvertakenError returns the refusal of a stalled write of key that would undo version.
func NewOvertakenError(key string, version uint64) error {
	return errcode.New(errcode.Unavailable, "the delayed write of key %q was not committed, because version %d overtook it; send it again", key, version)
}

// LeaveGroups is called by a JoinGroup that has sent no commit, for which each later group would wait in vain too.
func (g *Guard) LeaveGroups() {
	g.queued.locks.mutex.Lock()
	defer g.queued.locks.mutex.Unlock()
	g.queued.hasLeftGroups = true
}

// StartGroup invites the writes of its class that wait directly behind the request, which holds its lock and is
// about to commit at snapshot. It returns the request's own position, or nil if there is no group.
func (g *Guard) StartGroup(snapshot uint64) *quirev1.WriteGroup {
	if g.JoinGroup == nil || g.queued == nil {
		return nil
	}
	g.queued.locks.mutex.Lock()
	defer g.queued.locks.mutex.Unlock()
	var followers []*queuedWrite
	for element := g.queued.element.Next(); element != nil && len(followers) < api.MaxWriteGroupSize-1; element = element.Next() {
		follower := element.Value.(*queuedWrite)
		if follower.invitations == nil || follower.hasLeftGroups || follower.groupClass != g.GroupClass {
			break
		}
		followers = append(followers, follower)
	}
	if len(followers) == 0 {
		return nil
	}
	id, size := rand.Uint64(), uint32(1+len(followers))
	for index, follower := range followers {
		follower.dropInvitation()
		follower.invitations <- Invitation{snapshot, &quirev1.WriteGroup{Id: id, Index: uint32(1 + index), Size: size}}
	}
	return &quirev1.WriteGroup{Id: id, Size: size}
}
