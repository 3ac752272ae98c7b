package publicapi

import (
	"context"
	"sync"

	"github.com/palisade-docs/quire/internal/base/errcode"
)

// keyLocks orders a node's plain HTTP writes of each key, which would otherwise abort each other.
// The zero value is ready for use.
type keyLocks struct {
	mutex sync.Mutex
	locks map[string]*keyLock
}

type keyLock struct {
	// holder has an element while the lock is held.
	holder chan struct{}
	// referenceCount counts the holder and the waiters. keyLocks.mutex guards it.
	referenceCount int
}

// lockKey waits up to retryTimeout for the earlier writes of key.
func (k *keyLocks) lockKey(ctx context.Context, key string) (unlock func(), err error) {
	lock := k.addReferences(key, 1)
	ctx, cancel := context.WithTimeout(ctx, retryTimeout)
	defer cancel()
	select {
	case lock.holder <- struct{}{}:
		return func() {
			<-lock.holder
			k.addReferences(key, -1)
		}, nil
	case <-ctx.Done():
		k.addReferences(key, -1)
		return nil, errcode.New(errcode.Unavailable, "the earlier writes of key %q did not end within %v", key, retryTimeout)
	}
}

func (k *keyLocks) addReferences(key string, count int) *keyLock {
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
