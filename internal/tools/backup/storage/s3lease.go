package storage

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/aws/smithy-go/middleware"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"github.com/palisade-docs/quire/internal/base/clock"
	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/lifetime"
)

// A writer puts an object of its own, the token, and then lists those of others, so of two concurrent writers at least one
// sees the other. That needs no conditional write, which some servers ignore. No two clocks are compared.
//
// The holder renews a second object, and never writes its token again. A successor removes both, so the absence of the
// token proves that the lock is lost, even if a delayed renewal has created the second object again.
const (
	leaseNamePrefix    = LockName + "."
	leaseRenewInterval = 4 * time.Second
	// leaseValidity is the time after the start of a renewal in which its holder may have a change in flight.
	leaseValidity = 10 * time.Second
	// leaseExpiry is how long another writer observes an unchanged object before it removes it.
	leaseExpiry        = 15 * time.Second
	leasePollInterval  = time.Second
	leaseCheckInterval = 250 * time.Millisecond

	// A name has the length of those of release 0.5.0, which ignores others.
	leaseOwnerLength = 20
	tokenGeneration  = 0
)

// leaseLapsedError makes the SDK start another attempt, which first renews the lease.
type leaseLapsedError struct{}

func (leaseLapsedError) Error() string {
	return fmt.Sprintf("the lock was not renewed for %s", leaseValidity)
}

func (leaseLapsedError) RetryableError() bool { return true }

type s3Lease struct {
	// ownerPrefix starts the names of the objects of this writer.
	ownerPrefix string
	// renewedAt is nil until the lock is taken.
	renewedAt atomic.Pointer[clock.Instant]
	isLost    atomic.Bool

	// renewalMutex serializes the renewals, and guards the generations. Those from firstGeneration through generation may exist.
	renewalMutex                sync.Mutex
	firstGeneration, generation int
}

func newS3Lease() *s3Lease {
	return &s3Lease{ownerPrefix: leaseNamePrefix + rand.Text()[:leaseOwnerLength], firstGeneration: tokenGeneration + 1, generation: tokenGeneration + 1}
}

func (l *s3Lease) formatName(generation int) string {
	return fmt.Sprintf("%s%06d", l.ownerPrefix, generation)
}

type closerFunc func() error

func (f closerFunc) Close() error { return f() }

// Lock waits for the expiry of a killed writer's lease, and fails once it sees a renewal.
func (s *s3Storage) Lock() (io.Closer, error) {
	if err := s.removeExpiredLeases(); err != nil {
		return nil, err
	}
	if err := s.putLease(s.ctx); err != nil {
		_ = s.releaseLease() // The lease expires by itself.
		return nil, err
	}
	renewals := lifetime.NewGroup()
	renewalContext, cancelRenewal := context.WithCancel(context.Background())
	renewals.StartPeriodic(leaseRenewInterval, func(context.Context) {
		_ = s.renewLease(renewalContext, 0) // checkLease repeats it, and reports the failure.
	})
	lock := closerFunc(func() error {
		// The server can execute a canceled renewal after the release, and the next writer then waits for leaseExpiry.
		timer := time.AfterFunc(cleanupTimeout, cancelRenewal)
		renewals.Stop()
		timer.Stop()
		cancelRenewal()
		return s.releaseLease()
	})
	if err := s.loadRemovalRecords(); err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return lock, nil
}

func (s *s3Storage) releaseLease() error {
	s.lease.isLost.Store(true)
	s.lease.renewalMutex.Lock()
	defer s.lease.renewalMutex.Unlock()
	ctx, cancel := context.WithTimeout(context.WithoutCancel(s.ctx), cleanupTimeout)
	defer cancel()
	return errors.Join(s.deleteGenerations(ctx, s.lease.generation+1), s.deleteObject(ctx, s.leaseClient, s.lease.formatName(tokenGeneration)))
}

// deleteGenerations deletes the renewed objects of the generations below end.
func (s *s3Storage) deleteGenerations(ctx context.Context, end int) error {
	for ; s.lease.firstGeneration < end; s.lease.firstGeneration++ {
		if err := s.deleteObject(ctx, s.leaseClient, s.lease.formatName(s.lease.firstGeneration)); err != nil {
			return err
		}
	}
	return nil
}

func (s *s3Storage) newLockedError() error {
	return errcode.New(errcode.AlreadyExists, "another backup is writing to %s", s.Locate(""))
}

// listLeases returns the modification times by name.
func (s *s3Storage) listLeases(ctx context.Context) (map[string]time.Time, error) {
	leases := map[string]time.Time{}
	for entry, err := range s.scanDirectory(ctx, "", "") {
		if err != nil {
			return nil, err
		} else if strings.HasPrefix(entry.name, leaseNamePrefix) && len(entry.name) == len(s.lease.formatName(0)) {
			leases[entry.name] = entry.modificationTime
		}
	}
	return leases, nil
}

// removeExpiredLeases observes the leases of others for leaseExpiry.
func (s *s3Storage) removeExpiredLeases() error {
	observed, err := s.listLeases(s.ctx)
	for startTime, isExpired := time.Now(), false; err == nil && len(observed) > 0 && !isExpired; {
		if !lifetime.Sleep(s.ctx, leasePollInterval) {
			return s.ctx.Err()
		}
		previous := observed
		isExpired = time.Since(startTime) >= leaseExpiry
		observed, err = s.listLeases(s.ctx)
		for name, modificationTime := range observed {
			if !modificationTime.Equal(previous[name]) {
				return s.newLockedError()
			}
		}
	}
	for name := range observed {
		err = errors.Join(err, s.deleteObject(s.ctx, s.leaseClient, name))
	}
	return err
}

// putAndListLeases puts the object of generation, and then calls listLeases.
func (s *s3Storage) putAndListLeases(ctx context.Context, generation int) (map[string]time.Time, error) {
	if err := s.putObject(ctx, s.leaseClient, s.lease.formatName(generation), nil); err != nil {
		return nil, err
	}
	return s.listLeases(ctx)
}

// putLease takes the lock, unless another writer has an object.
func (s *s3Storage) putLease(ctx context.Context) error {
	startedAt := clock.Clock(nil).ReadInstant()
	leases, err := s.putAndListLeases(ctx, tokenGeneration)
	if err != nil {
		return err
	}
	for name := range leases {
		if !strings.HasPrefix(name, s.lease.ownerPrefix) {
			return s.newLockedError()
		}
	}
	s.lease.renewedAt.Store(&startedAt)
	return nil
}

func (s *s3Storage) isLeaseOlder(age time.Duration) bool {
	renewedAt := s.lease.renewedAt.Load()
	return renewedAt != nil && clock.Clock(nil).GetAge(*renewedAt) >= age
}

func (s *s3Storage) recordLostLease() error {
	s.lease.isLost.Store(true)
	return ErrLockLost
}

// renewLease renews a lease that has reached minAge, unless another writer has removed its token.
func (s *s3Storage) renewLease(ctx context.Context, minAge time.Duration) error {
	s.lease.renewalMutex.Lock()
	defer s.lease.renewalMutex.Unlock()
	if s.lease.isLost.Load() {
		return ErrLockLost
	} else if !s.isLeaseOlder(minAge) {
		return nil
	}
	tokenName, hasLapsed := s.lease.formatName(tokenGeneration), s.isLeaseOlder(leaseValidity)
	if hasLapsed {
		if hasToken, err := s.checkExistence(ctx, tokenName); err != nil {
			return err
		} else if !hasToken {
			return s.recordLostLease()
		}
		// Another writer may be about to remove the objects that it has observed, so only a new one excludes it.
		s.lease.generation++
	}
	startedAt := clock.Clock(nil).ReadInstant()
	leases, err := s.putAndListLeases(ctx, s.lease.generation)
	if err != nil {
		return err
	} else if _, hasToken := leases[tokenName]; !hasToken {
		return s.recordLostLease()
	} else if !hasLapsed && s.isLeaseOlder(leaseValidity) {
		return leaseLapsedError{}
	}
	s.lease.renewedAt.Store(&startedAt)
	_ = s.deleteGenerations(ctx, s.lease.generation) // The next renewal repeats it.
	return nil
}

// checkLease fails unless the lease is valid, or was never taken.
func (s *s3Storage) checkLease(ctx context.Context) (err error) {
	if s.lease.isLost.Load() {
		return ErrLockLost
	}
	if s.isLeaseOlder(leaseValidity) {
		err = s.renewLease(ctx, leaseValidity)
	}
	if err == nil && s.isLeaseOlder(leaseValidity) {
		return leaseLapsedError{}
	}
	return err
}

// addLeaseCheck inserts sendUnderLease below the retry loop of the SDK, so that it applies to each attempt.
func (s *s3Storage) addLeaseCheck(stack *middleware.Stack) error {
	return stack.Finalize.Insert(middleware.FinalizeMiddlewareFunc("LeaseCheck", s.sendUnderLease), "Retry", middleware.After)
}

// sendUnderLease starts an attempt other than a read only under a valid lease, and cancels it once the lease has lapsed.
func (s *s3Storage) sendUnderLease(ctx context.Context, input middleware.FinalizeInput, next middleware.FinalizeHandler) (output middleware.FinalizeOutput, metadata middleware.Metadata, err error) {
	if request, isHTTP := input.Request.(*smithyhttp.Request); isHTTP && (request.Method == http.MethodGet || request.Method == http.MethodHead) {
		return next.HandleFinalize(ctx, input)
	}
	if err := s.checkLease(s.ctx); err != nil {
		return output, metadata, err
	}
	attemptContext, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		defer cancel()
		for lifetime.Sleep(attemptContext, leaseCheckInterval) {
			if s.lease.isLost.Load() || s.isLeaseOlder(leaseValidity) {
				return
			}
		}
	}()
	if output, metadata, err = next.HandleFinalize(attemptContext, input); err != nil && attemptContext.Err() != nil && ctx.Err() == nil {
		err = leaseLapsedError{}
	}
	return output, metadata, err
}
