package turn

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-docs/quire/internal/errcode"
)

func TestWriterRunsBetweenTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var table Table
		var group sync.WaitGroup
		events := make(chan string, 8)
		first, err := table.TakeTurn(t.Context(), "a/", time.Second, true)
		if err != nil {
			t.Fatal(err)
		}
		group.Go(func() {
			defer table.BeginCommit(0, []string{"0/x", "a/x"})()
			events <- "writer began"
			time.Sleep(10 * time.Millisecond)
			events <- "writer ended"
		})
		group.Go(func() {
			second, _ := table.TakeTurn(t.Context(), "a/", time.Second, true)
			events <- "second turn"
			table.EndTurn(second)
		})
		table.BeginCommit(0, []string{"a/deeper/x", "b/x"})()
		synctest.Wait()
		events <- "first commit"
		table.BeginCommit(first, []string{"a/x"})()
		table.EndTurn(first)
		group.Wait()
		actual := []string{<-events, <-events, <-events, <-events}
		if expected := []string{"first commit", "writer began", "writer ended", "second turn"}; !slices.Equal(actual, expected) {
			t.Errorf("the order was %q, expected %q", actual, expected)
		}
	})
}

func TestWriterIgnoresALoneOrdinaryTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var table Table
		ticket, err := table.TakeTurn(t.Context(), "a/", time.Second, false)
		startedAt := time.Now()
		table.BeginCommit(0, []string{"a/x"})()
		if err != nil || time.Since(startedAt) > 0 || table.IsContended("a/") {
			t.Errorf("the writer waited %v; the turn returned %v", time.Since(startedAt), err)
		}
		table.EndTurn(ticket)
	})
}

func TestAbandonedTurnExpires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var table Table
		startedAt := time.Now()
		if _, err := table.TakeTurn(t.Context(), "a/x", time.Hour, true); err != nil {
			t.Fatal(err)
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		if _, err := table.TakeTurn(ctx, "a/x", time.Second, true); !errcode.Has(err, errcode.Overloaded) {
			t.Errorf("a wait that timed out returned %v", err)
		}
		table.BeginCommit(0, []string{"a/x"})()
		if waited := time.Since(startedAt); waited != MaxHold || table.IsContended("a/x") {
			t.Errorf("the writer waited %v, expected %v and an empty table", waited, MaxHold)
		}
	})
}

func TestRandomTrafficLeavesNothingBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var table Table
		var group sync.WaitGroup
		for seed := range uint64(32) {
			group.Go(func() {
				random := rand.New(rand.NewPCG(seed, 0))
				drawDuration := func() time.Duration { return time.Duration(1+random.IntN(20)) * time.Millisecond }
				for range 50 {
					var ticket Ticket
					if random.IntN(2) == 0 {
						ctx, cancel := context.WithTimeout(t.Context(), 5*drawDuration())
						ticket, _ = table.TakeTurn(ctx, []string{"a/", "b/"}[random.IntN(2)], drawDuration(), random.IntN(2) == 0)
						cancel()
					}
					time.Sleep(drawDuration())
					if random.IntN(4) > 0 {
						endCommit := table.BeginCommit(ticket, []string{"a/x", "b/x"}[random.IntN(2):])
						time.Sleep(drawDuration())
						endCommit()
						table.EndTurn(ticket)
					}
				}
			})
		}
		group.Wait()
		time.Sleep(MaxHold)
		table.mutex.Lock()
		defer table.mutex.Unlock()
		if len(table.queues)+len(table.heldByTicket)+table.waiterCount != 0 || table.queueCount.Load() != 0 {
			t.Errorf("%d queues, %d tickets and %d waiters remain", len(table.queues), len(table.heldByTicket), table.waiterCount)
		}
	})
}
