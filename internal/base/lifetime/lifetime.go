// Package lifetime ties goroutines to the component that owns them.
package lifetime

import (
	"context"
	"sync"
	"time"
)

// Group owns goroutines and the context that stops them.
type Group struct {
	ctx       context.Context
	cancel    context.CancelFunc
	mutex     sync.RWMutex
	waitGroup sync.WaitGroup
}

// NewGroup returns an empty Group.
func NewGroup() *Group {
	ctx, cancel := context.WithCancel(context.Background())
	return &Group{ctx: ctx, cancel: cancel}
}

// GetContext returns the context that ends when Stop is called.
func (g *Group) GetContext() context.Context { return g.ctx }

// Start runs task in a goroutine. After Stop it does nothing and returns false.
func (g *Group) Start(task func(ctx context.Context)) bool {
	return g.runUnlessStopped(func() {
		g.waitGroup.Go(func() {
			growStack(0)
			task(g.ctx)
		})
	})
}

// Enter makes Stop wait for the caller until it calls Leave. After Stop it does nothing and returns false.
func (g *Group) Enter() bool { return g.runUnlessStopped(func() { g.waitGroup.Add(1) }) }

func (g *Group) runUnlessStopped(action func()) bool {
	g.mutex.RLock()
	defer g.mutex.RUnlock()
	if g.ctx.Err() != nil {
		return false
	}
	action()
	return true
}

// Leave ends a successful Enter.
func (g *Group) Leave() { g.waitGroup.Done() }

// growStack has a frame that needs a stack of 8 KiB, as a call to another node does. One copy of a nearly
// empty stack is cheaper than two of a deep one. With index 0 it touches no memory.
//
//go:noinline
func growStack(index int) byte {
	if index == 0 {
		return 0
	}
	var frame [5 << 10]byte
	frame[index] = 1
	return frame[index/2]
}

// StartPeriodic runs task in a goroutine, at once and then at the ticks of interval. See SleepUntilTick.
func (g *Group) StartPeriodic(interval time.Duration, task func(ctx context.Context)) {
	g.Start(func(ctx context.Context) {
		for isRunning := true; isRunning; isRunning = SleepUntilTick(ctx, interval) {
			task(ctx)
		}
	})
}

// Stop ends the context and waits for every goroutine.
func (g *Group) Stop() {
	g.mutex.Lock()
	g.cancel()
	g.mutex.Unlock()
	g.waitGroup.Wait()
}

// Sleep waits for duration, and returns false if ctx ended first.
func Sleep(ctx context.Context, duration time.Duration) bool {
	// In a synctest bubble, timers that are due at their start share one context of the race detector,
	// which crashes if two of them fire at once.
	if duration <= 0 {
		return ctx.Err() == nil
	}
	timer := time.NewTimer(duration)
	defer timer.Stop()
	select {
	case <-timer.C:
		return ctx.Err() == nil
	case <-ctx.Done():
		return false
	}
}
