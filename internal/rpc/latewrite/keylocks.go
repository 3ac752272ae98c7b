package latewrite

import (
	"context"
	"sync"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
)

// KeyLocks orders a gateway's writes of each key by arrival. They would otherwise abort each other.
// The zero value is ready for use.
type KeyLocks struct {
	mutex sync.Mutex
	locks map[string]*keyLock
}

type keyLock struct {
	// holder has an element while the lock is held.
	holder chan struct{}
	// referenceCount counts the holder and the waiters. KeyLocks.mutex guards it.
	referenceCount int
	// committedVersion is that of the last holder that committed. Only the holder uses it.
	committedVersion uint64
}

// LockKey waits up to timeout for the earlier writes of key. The request of guard may replace those however
// long it waits. unlock takes the version of the request's commit, or 0.
func (k *KeyLocks) LockKey(ctx context.Context, key string, guard *Guard, timeout time.Duration) (unlock func(committedVersion uint64), err error) {
	lock := k.addReferences(key, 1)
	// A request that is already late may be behind a newer one.
	guard.endStep()
	isInArrivalOrder := !guard.hasStalled
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	select {
	case lock.holder <- struct{}{}:
	case <-ctx.Done():
		k.addReferences(key, -1)
		return nil, errcode.New(errcode.Unavailable, "the earlier writes of key %q did not end within %v", key, timeout)
	}
	if isInArrivalOrder {
		guard.ConfirmVersion(lock.committedVersion)
	}
	return func(committedVersion uint64) {
		lock.committedVersion = max(lock.committedVersion, committedVersion)
		<-lock.holder
		k.addReferences(key, -1)
	}, nil
}

func (k *KeyLocks) addReferences(key string, count int) *keyLock {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if k.locks == nil {
		k.locks = map[string]*keyLock{}
	}
	lock := k.locks[key]
	if lock == nil {
		lock = &keyLock{holder: make(chan struct{}, 1)}
		k.locks[key] = lock
	}
	if lock.referenceCount += count; lock.referenceCount == 0 {
		delete(k.locks, key)
	}
	return lock
}
