package pacing

import (
	"context"
	"sync"
	"time"

	"github.com/palisade-docs/quire/internal/base/lifetime"
)

// minEarlySize is the number of items from which a round is worth more than the wait for its interval.
const minEarlySize = 6

// Queue collects the items of concurrent callers into paced rounds. A round starts after all of its items were
// added. The zero value has no bound on the weight of a round or on the rounds that run at once.
type Queue[Item, Result any] struct {
	// MaxWeight, unless it is 0, bounds the weight of a round of several items.
	MaxWeight int
	// Slots, unless it is nil, bounds the running rounds by its capacity. A round grows while it waits for a slot.
	Slots chan struct{}
	// EarlyInterval, unless it is 0, replaces the interval before a round of minEarlySize items, once the previous round has ended.
	EarlyInterval time.Duration

	duration MeanDuration

	mutex  sync.Mutex
	open   *Round[Item, Result]
	latest Batch
}

// Round is one run of the shared operation.
type Round[Item, Result any] struct {
	items    []Item
	weight   int
	previous Batch
	// filled is closed, and isFilled set, once the round may start early.
	filled   chan struct{}
	isFilled bool
	// result and err are set when done is closed.
	done   chan struct{}
	result Result
	err    error
}

// AddItem returns the round that item has joined, and its index there. The caller with index 0 must call RunRound.
func (q *Queue[Item, Result]) AddItem(item Item, weight int) (round *Round[Item, Result], index int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.open == nil || q.MaxWeight > 0 && q.open.weight+weight > q.MaxWeight {
		q.open = &Round[Item, Result]{items: make([]Item, 0, q.latest.Size+1), previous: q.latest, filled: make(chan struct{}), done: make(chan struct{})}
	}
	round = q.open
	round.items, round.weight = append(round.items, item), round.weight+weight
	if !round.isFilled && q.EarlyInterval > 0 && len(round.items) >= minEarlySize && time.Since(round.previous.StartedAt) >= q.EarlyInterval {
		round.isFilled = true
		close(round.filled)
	}
	return round, len(round.items) - 1
}

// RunRound waits until round is due, and sets its result to that of operation.
func (q *Queue[Item, Result]) RunRound(ctx context.Context, round *Round[Item, Result], spacing Spacing, operation func(context.Context, []Item) (Result, error)) {
	defer close(round.done)
	round.previous.WaitForNext(spacing, &q.duration, round.filled)
	if q.Slots != nil {
		q.Slots <- struct{}{}
		defer func() { <-q.Slots }()
	}
	startTime := time.Now()
	q.mutex.Lock()
	if q.open == round {
		q.open = nil
	}
	q.latest = Batch{StartedAt: startTime, Size: len(round.items), Done: round.done}
	q.mutex.Unlock()
	round.result, round.err = operation(ctx, round.items)
	q.duration.AddSample(time.Since(startTime))
}

// SubmitItem is AddItem, and runs a new round in tasks. After their end it runs the round itself, with their ended context.
func (q *Queue[Item, Result]) SubmitItem(
	tasks *lifetime.Group, item Item, weight int, spacing Spacing, operation func(context.Context, []Item) (Result, error),
) (round *Round[Item, Result], index int) {
	if round, index = q.AddItem(item, weight); index == 0 {
		runRound := func(ctx context.Context) { q.RunRound(ctx, round, spacing, operation) }
		if !tasks.Start(runRound) {
			runRound(tasks.GetContext())
		}
	}
	return round, index
}

// GetLatestStartTime returns when the latest round started, or the zero time.
func (q *Queue[Item, Result]) GetLatestStartTime() time.Time {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.latest.StartedAt
}

// WaitUntilDone returns false if ctx ends before the round.
func (r *Round[Item, Result]) WaitUntilDone(ctx context.Context) bool {
	select {
	case <-r.done:
		return true
	default:
	}
	select {
	case <-r.done:
		return true
	case <-ctx.Done():
		return false
	}
}

// GetResult requires a round that is done. All callers share the result and the error.
func (r *Round[Item, Result]) GetResult() (Result, error) { return r.result, r.err }
