package storage

import (
	"context"
	"errors"
	"io"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/palisade-docs/quire/internal/base/clock"
	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/lifetime"
)

// A writer puts an object of its own and then lists those of others, so of two concurrent writers at least one sees the
// other. That needs no conditional write, which some servers ignore. No two clocks are compared.
const (
	leaseNamePrefix    = LockName + "."
	leaseRenewInterval = 4 * time.Second
	// leaseValidity is the time after the start of a renewal in which its holder may start a change.
	leaseValidity = 10 * time.Second
	// leaseExpiry is how long another writer observes an unchanged object before it removes it.
	leaseExpiry       = 15 * time.Second
	leasePollInterval = time.Second
)

type s3Lease struct {
	name string
	// renewedAt is nil unless the lock is held.
	renewedAt atomic.Pointer[clock.Instant]
	// renewalMutex serializes the renewals.
	renewalMutex sync.Mutex
}

type closerFunc func() error

func (f closerFunc) Close() error { return f() }

// Lock waits for the expiry of a killed writer's lease, and fails once it sees a renewal.
func (s *s3Storage) Lock() (io.Closer, error) {
	renewals := lifetime.NewGroup()
	releaseLease := func() error {
		renewals.Stop()
		s.lease.renewedAt.Store(nil)
		ctx, cancel := context.WithTimeout(context.WithoutCancel(s.ctx), cleanupTimeout)
		defer cancel()
		return s.deleteObject(ctx, s.lease.name)
	}
	if err := s.removeExpiredLeases(); err != nil {
		return nil, err
	}
	if err := s.putLease(s.ctx); err != nil {
		_ = releaseLease() // The lease expires by itself.
		return nil, err
	}
	renewals.StartPeriodic(leaseRenewInterval, func(ctx context.Context) {
		_ = s.renewLease(ctx, 0) // checkLease repeats it, and reports the failure.
	})
	return closerFunc(releaseLease), nil
}

func (s *s3Storage) newLockedError() error {
	return errcode.New(errcode.AlreadyExists, "another backup is writing to %s", s.Locate(""))
}

// listOtherLeases returns the modification times by name.
func (s *s3Storage) listOtherLeases(ctx context.Context) (map[string]time.Time, error) {
	leases := map[string]time.Time{}
	for entry, err := range s.scanDirectory(ctx, "") {
		if err != nil {
			return nil, err
		} else if strings.HasPrefix(entry.name, leaseNamePrefix) && len(entry.name) == len(s.lease.name) && entry.name != s.lease.name {
			leases[entry.name] = entry.modificationTime
		}
	}
	return leases, nil
}

// removeExpiredLeases observes the leases of others for leaseExpiry.
func (s *s3Storage) removeExpiredLeases() error {
	observed, err := s.listOtherLeases(s.ctx)
	for startTime, isExpired := time.Now(), false; err == nil && len(observed) > 0 && !isExpired; {
		if !lifetime.Sleep(s.ctx, leasePollInterval) {
			return s.ctx.Err()
		}
		previous := observed
		isExpired = time.Since(startTime) >= leaseExpiry
		observed, err = s.listOtherLeases(s.ctx)
		for name, modificationTime := range observed {
			if !modificationTime.Equal(previous[name]) {
				return s.newLockedError()
			}
		}
	}
	for name := range observed {
		err = errors.Join(err, s.deleteObject(s.ctx, name))
	}
	return err
}

func (s *s3Storage) putLease(ctx context.Context) error {
	startedAt := clock.Clock(nil).ReadInstant()
	if _, err := s.client.PutObject(ctx, &s3.PutObjectInput{Bucket: &s.bucket, Key: s.getKey(s.lease.name), ContentMD5: computeContentMD5(nil)}); err != nil {
		return s.convertError(s.lease.name, err)
	}
	if others, err := s.listOtherLeases(ctx); err != nil {
		return err
	} else if len(others) > 0 {
		return s.newLockedError()
	}
	s.lease.renewedAt.Store(&startedAt)
	return nil
}

func (s *s3Storage) isLeaseOlder(age time.Duration) bool {
	renewedAt := s.lease.renewedAt.Load()
	return renewedAt != nil && clock.Clock(nil).GetAge(*renewedAt) >= age
}

// renewLease renews a lease that has reached minAge, unless another writer has removed it.
func (s *s3Storage) renewLease(ctx context.Context, minAge time.Duration) error {
	s.lease.renewalMutex.Lock()
	defer s.lease.renewalMutex.Unlock()
	if !s.isLeaseOlder(minAge) {
		return nil
	}
	if s.isLeaseOlder(leaseValidity) {
		if isHeld, err := s.Exists(s.lease.name); err != nil {
			return err
		} else if !isHeld {
			return s.newLockedError()
		}
	}
	return s.putLease(ctx)
}

// checkLease precedes each change, so that a writer that was suspended or cut off changes nothing after it has lost the lock.
func (s *s3Storage) checkLease() error {
	if !s.isLeaseOlder(leaseValidity) {
		return nil
	}
	return s.renewLease(s.ctx, leaseValidity)
}
