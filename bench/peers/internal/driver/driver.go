package driver

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/palisade-docs/quire/internal/tools/workload"
)

const (
	attemptTimeout = time.Minute
	minBackoff     = 500 * time.Microsecond
	maxBackoff     = 64 * time.Millisecond
)

// SplitKey returns the folder prefix of key, with its final slash, and the rest.
func SplitKey(key string) (prefix, name string) {
	index := strings.LastIndexByte(key, '/') + 1
	return key[:index], key[index:]
}

// DetachAttempt returns the context of one attempt, which the cancellation of ctx does not end.
func DetachAttempt(ctx context.Context) (context.Context, context.CancelFunc) {
	return context.WithTimeout(context.WithoutCancel(ctx), attemptTimeout)
}

// RetryConflicts calls attempt until it returns something other than workload.ErrConflict. The
// first retry is immediate, and later ones follow an exponential backoff with full jitter.
func RetryConflicts(ctx context.Context, attempt func() error) error {
	for backoff := time.Duration(0); ctx.Err() == nil; backoff = min(max(2*backoff, minBackoff), maxBackoff) {
		if err := attempt(); !errors.Is(err, workload.ErrConflict) {
			return err
		}
		time.Sleep(rand.N(backoff + 1))
	}
	return ctx.Err()
}

// NewUnknownOutcome reports a commit that got no answer. It cannot be resolved, so it fails the audit.
func NewUnknownOutcome(cause error) error {
	return &workload.UnknownOutcomeError{Cause: cause, Resolve: func(context.Context) (bool, error) {
		return false, fmt.Errorf("the driver cannot resolve a commit that got no answer: %w", cause)
	}}
}
