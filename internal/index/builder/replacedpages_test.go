package builder

import (
	"context"
	"fmt"
	"log/slog"
	"runtime"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/cluster/environment"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/index/bindings"
	"github.com/palisade-docs/quire/internal/index/builder/contenttable"
	"github.com/palisade-docs/quire/internal/index/paging"
)

// newIdleLineage returns a lineage without tasks, whose node has 8 MiB of memory.
func newIdleLineage() *lineage {
	env := environment.Environment{FS: vfs.NewMem(), Logger: slog.Default(), View: topology.NewView(topology.NewMap(&topologypb.ClusterMap{}))}
	env.MemoryBytes = 8 << 20
	l := newLineage(&partition{assignment: assignment{keyRange: keyspace.FullRange}, host: &Host{config: Config{Environment: env}}}, nil)
	l.progress = recoveryProgress{}
	l.tracker.FinishRound(bindings.NewLoader(nil, 1).Finish(), nil)
	return l
}

// bindLongKeys runs a round that binds keyCount keys of 900 bytes to one content.
func (l *lineage) bindLongKeys(keyCount int, content contenttable.ContentID) {
	previous := l.getCheckpoint()
	document, _ := l.tracker.BindContent(content)
	changes := make([]bindings.Change, keyCount)
	for index := range changes {
		changes[index].Binding = bindings.Binding{Key: fmt.Sprint(index, strings.Repeat("k", 900)), Version: previous.Through + 1, Document: document}
	}
	set := previous.Bindings.Apply(changes, previous.Through+1)
	l.tracker.MarkIndexed(set.CollectDocuments())
	l.finishRoundLocked(set, nil, keyCount)
}

func TestSweepBaseReleasesReplacedPages(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newIdleLineage()
		var base sweepBase
		l.bindLongKeys(1, contenttable.ContentID{1})
		l.bindLongKeys(1000, contenttable.ContentID{2})
		l.sweepIfDue(&base)
		l.bindLongKeys(2000, contenttable.ContentID{3})
		if l.sweepIfDue(&base); base.Bindings != nil {
			t.Errorf("the sweep base holds %d bytes, expected no tree", base.Bindings.GetMemoryBytes())
		}
		time.Sleep(quietSweepDelay)
		l.sweepIfDue(&base)
		if unbound, bound := l.tracker.FindDocument(contenttable.ContentID{1}), l.tracker.FindDocument(contenttable.ContentID{2}); unbound != 0 || bound != 2 {
			t.Errorf("the sweep left the documents %d and %d, expected 0 and 2", unbound, bound)
		}
	})
}

func TestOverheadOfTooManyPagesStopsARebuildFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		current := newIdleLineage()
		p, h := current.partition, current.host
		h.openMemoryBudgets()
		replacement := newLineage(p, nil)
		p.logger = slog.New(slog.DiscardHandler)
		p.setLineages(current, replacement)
		var pages []*paging.Page
		for _, test := range []struct {
			overheadBytes                 int64
			canAdvance, canRebuildAdvance bool
		}{{2 << 20, true, true}, {3 << 20, true, false}, {5 << 20, false, false}} {
			for h.pages.GetStatistics().OverheadBytes < test.overheadBytes {
				pages = append(pages, h.pages.NewPage(make([]byte, 16)))
			}
			for l, expected := range map[*lineage]bool{current: test.canAdvance, replacement: test.canRebuildAdvance} {
				ctx, cancel := context.WithTimeout(t.Context(), time.Second)
				if err := l.waitForPageMemory(ctx); (err == nil) != expected {
					t.Errorf("%+v: the wait of the current (%t) lineage returned %v", test, l == current, err)
				}
				cancel()
			}
		}
		for l, expected := range map[*lineage]struct {
			state    string
			obstacle topologypb.IndexObstacle
		}{
			current:     {stateOutOfMemory, topologypb.IndexObstacle_INDEX_OBSTACLE_MEMORY},
			replacement: {stateWaitingForMemory, topologypb.IndexObstacle_INDEX_OBSTACLE_REBUILD_MEMORY},
		} {
			ctx, cancel := context.WithCancel(t.Context())
			go func() { _ = l.waitForPageMemory(ctx) }()
			time.Sleep(3 * maxRetryDelay)
			var report topologypb.IndexPartitionReport
			if p.fillObstacle(&report); p.getStatus().State != expected.state || report.Obstacle != expected.obstacle {
				t.Errorf("the state is %q and the obstacle %v, expected %+v", p.getStatus().State, report.Obstacle, expected)
			}
			cancel()
			synctest.Wait()
		}
		runtime.KeepAlive(pages)
		if err := current.waitForPageMemory(t.Context()); err != nil {
			t.Errorf("the wait returned %v after the pages had become garbage", err)
		}
	})
}
