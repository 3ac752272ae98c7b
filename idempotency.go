package quire

import (
	"context"
	"crypto/sha256"
	"errors"

	"github.com/palisade-docs/quire/internal/base/keyspace"
)

// idSequence yields the transaction ids of an idempotency key. Every caller advances number only
// past an id that is logged as aborted, so at most one id of a key ever commits.
type idSequence struct {
	keyDigest [sha256.Size]byte
	number    int
}

func (s *idSequence) getID() string {
	return keyspace.FormatIdempotencyID([16]byte(s.keyDigest[:]), s.number)
}

func (t *transactCall) runIdempotently(ctx context.Context, key string) (Result, error) {
	if key == "" {
		return Result{}, newError(CodeInvalidArgument, "idempotency key is empty")
	}
	t.ids = &idSequence{keyDigest: sha256.Sum256([]byte(key)), number: 1}
	if earlier, err := t.skipAbortedIDs(ctx); err != nil {
		return Result{}, err
	} else if earlier.Committed {
		return t.buildEarlierResult(earlier), nil
	}

	result, err := t.runAttempts(ctx)
	if result.ID != "" || errors.Is(err, ErrOutcomeUnknown) || errors.Is(err, ErrOutcomeExpired) || errors.Is(err, ErrUnavailable) {
		return result, err
	}
	// This call has not committed, but the request of a caller that crashed may be in flight, or may
	// have committed since the lookup and caused the failure.
	earlier, resolveErr := t.resolveCurrentID(ctx)
	switch {
	case resolveErr != nil:
		return Result{}, resolveErr
	case earlier.Committed:
		return t.buildEarlierResult(earlier), nil
	default:
		return result, err
	}
}

// skipAbortedIDs advances to the first id that is committed or has no decision, and returns its
// outcome, which is zero without a decision.
func (t *transactCall) skipAbortedIDs(ctx context.Context) (Outcome, error) {
	for ; ; t.ids.number++ {
		outcome, err := t.client.GetOutcome(ctx, t.ids.getID())
		for isOverloadError(err) && t.waitAfterOverload(ctx, err) {
			outcome, err = t.client.GetOutcome(ctx, t.ids.getID())
		}
		if errors.Is(err, ErrOutcomeUnknown) {
			return Outcome{}, nil
		}
		if err != nil || outcome.Committed {
			return outcome, err
		}
	}
}

// resolveCurrentID returns the committed outcome of the key, or else an abort after which no request
// of an earlier call can commit.
func (t *transactCall) resolveCurrentID(ctx context.Context) (Outcome, error) {
	outcome, err := t.skipAbortedIDs(ctx)
	if err != nil || outcome.Committed {
		return outcome, err
	}
	fresh := session{client: t.client}
	if err := fresh.verifyVersion(ctx); err != nil {
		return Outcome{}, err
	}
	return t.client.ResolveOutcome(ctx, t.ids.getID(), fresh.version)
}

func (t *transactCall) buildEarlierResult(outcome Outcome) Result {
	return Result{ID: outcome.ID, Version: outcome.Version, Attempts: t.retries.AttemptCount}
}
