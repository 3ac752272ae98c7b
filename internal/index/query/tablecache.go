package query

import (
	"context"
	"runtime"
	"sync"
	"time"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/base/processor"
	"github.com/palisade-docs/quire/internal/index/bindings"
	"github.com/palisade-docs/quire/internal/index/generation"
)

const (
	// defaultScansPerTable scans cost about as much as the construction of a table.
	defaultScansPerTable = 16
	// A scope is forgotten after a tableIdleInterval without a search.
	tableIdleInterval  = 10 * time.Second
	maxTableScopeCount = 256
	// A table is rebuilt once its changes exceed its keys divided by rebuildDivisor.
	rebuildDivisor = 16
)

type scopeKey struct {
	partitionID uint64
	keyRange    keyspace.Range
}

// tableCache keeps a table for each scope that is scanned often. Tables are built in the background, and affect no result.
type tableCache struct {
	// tasks is nil if no table is to be built.
	tasks         *lifetime.Group
	processors    *processor.Pool
	scansPerTable int

	mutex  sync.Mutex
	scopes map[scopeKey]*tableScope
}

type tableScope struct {
	buildRequests lifetime.Signal

	mutex sync.Mutex
	// overlays and scanCounts are by generation.Kind, since the text index lags the path index. A count is of the
	// consecutive searches without an overlay.
	overlays   [generation.KindText + 1]*bindings.Overlay
	scanCounts [generation.KindText + 1]int
	// requiredScanCount doubles with each table that is built from nothing, so that a scope that changes too fast gets few.
	requiredScanCount int
	// buildTable is set from the request of a table until its completion.
	buildTable func(beginStep func()) *bindings.Overlay
	isUsed     bool
}

// findOverlay returns an Overlay of view, which has the range of selector, or nil if the caller must scan.
func (c *tableCache) findOverlay(selector generation.Selector, view *bindings.View) (overlay *bindings.Overlay) {
	scope := c.findScope(scopeKey{selector.PartitionID, selector.Range})
	if scope == nil {
		return nil
	}
	scope.mutex.Lock()
	defer scope.mutex.Unlock()
	scope.isUsed = true
	if previous := scope.overlays[selector.Kind]; previous != nil {
		overlay = previous.DeriveOverlay(view)
	}
	if overlay == nil {
		if scope.scanCounts[selector.Kind]++; scope.scanCounts[selector.Kind] >= scope.requiredScanCount && scope.requestTable(view, view.BuildTable) {
			scope.requiredScanCount *= 2
		}
		return nil
	}
	scope.overlays[selector.Kind], scope.scanCounts[selector.Kind] = overlay, 0
	if overlay.CountChanges() > view.GetTotals().Count/rebuildDivisor && scope.requestTable(view, overlay.RebuildTable) {
		scope.requiredScanCount = c.scansPerTable
	}
	return overlay
}

// requestTable drops the outdated table if there is no memory for a new one. It requires s.mutex.
func (s *tableScope) requestTable(view *bindings.View, buildTable func(beginStep func()) *bindings.Overlay) (isRequested bool) {
	if s.buildTable != nil {
		return false
	}
	if !view.CanBuildTable() {
		clear(s.overlays[:])
		return false
	}
	s.buildTable = buildTable
	s.buildRequests.Send()
	return true
}

// findScope returns nil if the scope cannot have a table.
func (c *tableCache) findScope(key scopeKey) *tableScope {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.scopes[key] == nil && c.tasks != nil && len(c.scopes) < maxTableScopeCount {
		scope := &tableScope{buildRequests: lifetime.NewSignal(), requiredScanCount: c.scansPerTable}
		c.scopes[key] = scope
		c.tasks.Start(func(ctx context.Context) { c.maintainScope(ctx, key, scope) })
	}
	return c.scopes[key]
}

// maintainScope builds the requested tables until scope is idle.
func (c *tableCache) maintainScope(ctx context.Context, key scopeKey, scope *tableScope) {
	for isUsed := true; isUsed && ctx.Err() == nil; {
		scope.buildRequests.WaitWithTimeout(ctx, tableIdleInterval)
		scope.mutex.Lock()
		buildTable := scope.buildTable
		isUsed, scope.isUsed = scope.isUsed, false
		scope.buildRequests.Clear()
		scope.mutex.Unlock()
		if buildTable == nil {
			continue
		}
		overlay := c.runBuild(ctx, buildTable)
		scope.mutex.Lock()
		for kind := range scope.overlays {
			scope.overlays[kind], scope.scanCounts[kind] = overlay, 0
		}
		scope.buildTable = nil
		scope.mutex.Unlock()
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delete(c.scopes, key)
}

// runBuild returns nil after a panic, so the searches of the scope scan.
func (c *tableCache) runBuild(ctx context.Context, buildTable func(beginStep func()) *bindings.Overlay) *bindings.Overlay {
	defer recoverPanic(new(error))
	lease := c.processors.NewLease()
	defer lease.Release()
	return buildTable(func() {
		if ctx.Err() != nil {
			runtime.Goexit() // A stopping node does not wait for the table.
		}
		lease.Acquire()
	})
}
