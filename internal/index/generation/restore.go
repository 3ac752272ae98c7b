package generation

import (
	"context"
	"slices"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
)

// maxConcurrentRestores bounds the generations that are restored at a time.
const maxConcurrentRestores = 2

// RestoreFunc builds a generation of selector.Range that is exact at version, and passes its
// references to the caller.
type RestoreFunc func(ctx context.Context, selector Selector, version uint64) (*Generation, error)

// SetRestoreFunc sets the function that AcquireOrRestore calls.
func (c *Catalog) SetRestoreFunc(restore RestoreFunc) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.restore = restore
}

// AcquireOrRestore is Acquire for a version that the Catalog may have evicted. A restored generation
// is kept like a superseded one. The result is nil if it cannot be restored for lack of a RestoreFunc.
func (c *Catalog) AcquireOrRestore(ctx context.Context, selector Selector, version uint64) (*Generation, error) {
	c.mutex.Lock()
	restore := c.restore
	c.mutex.Unlock()
	if g := c.Acquire(selector, version); g != nil || restore == nil {
		return g, nil
	}
	select {
	case c.restoreSlots <- struct{}{}:
		defer func() { <-c.restoreSlots }()
	case <-ctx.Done():
		return nil, errcode.New(errcode.Overloaded, "%d other searches are restoring their versions; retry later", maxConcurrentRestores)
	}
	if g := c.Acquire(selector, version); g != nil {
		return g, nil
	}
	g, err := restore(ctx, selector, version)
	if err != nil {
		return nil, err
	}
	c.updateEntries(func() []*entry {
		key := selector.getHistoryKey()
		if len(c.histories[key]) == 0 {
			return nil
		}
		g.Retain()
		c.histories[key] = slices.Insert(c.histories[key], 0, &entry{generation: g, supersededAt: time.Now()})
		return c.enforceRetention()
	})
	return g, nil
}
