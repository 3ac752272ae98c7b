package builder

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/index/bindings"
	"github.com/palisade-docs/quire/internal/index/builder/builderpb"
	"github.com/palisade-docs/quire/internal/index/builder/coverage"
	"github.com/palisade-docs/quire/internal/index/builder/generationstore"
	"github.com/palisade-docs/quire/internal/index/segment"
)

// The values of last_recovery, from the cheapest.
const (
	recoveryJournal    = "journal"
	recoveryStandby    = "standby"
	recoveryComparison = "comparison"
	recoveryRebuild    = "rebuild"
)

const (
	// A holder that is restarting, or that replaces its manifest during the copy, gets more attempts.
	copyAttemptCount = 4
	copyRetryDelay   = 200 * time.Millisecond
	listTimeout      = time.Second
)

// recoverLineage returns the best state that this node or copyHolders have, or an empty lineage.
func (p *partition) recoverLineage(ctx context.Context, copyHolders []topology.NodeID) *lineage {
	local := p.host.store.ListLocalSources(p.dropID, p.keyRange)
	lacksRange := func(source generationstore.Source) bool { return !source.GetRange().Covers(p.keyRange) }
	if loaded := p.loadBestSource(ctx, slices.DeleteFunc(slices.Clone(local), lacksRange), false); loaded != nil {
		return loaded
	}
	for attempt := range copyAttemptCount {
		remote, hasFailed := p.listRemoteSources(ctx, copyHolders)
		if len(local) > 0 {
			remote = slices.DeleteFunc(remote, lacksRange)
		}
		if loaded := p.loadBestSource(ctx, remote, true); loaded != nil {
			return loaded
		}
		if !hasFailed && len(remote) == 0 || attempt == copyAttemptCount-1 || !lifetime.Sleep(ctx, copyRetryDelay) {
			break
		}
	}
	if loaded := p.loadBestSource(ctx, p.host.store.ListLocalSources(p.dropID, p.keyRange), true); loaded != nil {
		return loaded
	}
	return newLineage(p, p.getDirectory(0))
}

func (p *partition) listRemoteSources(ctx context.Context, nodes []topology.NodeID) (sources []generationstore.Source, hasFailed bool) {
	ctx, cancel := context.WithTimeout(ctx, listTimeout)
	defer cancel()
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for _, node := range nodes {
		if p.host.config.View.GetState().IsDown(node) || slices.Contains(p.timedOutNodes, node) {
			continue
		}
		calls.Go(func() {
			listed, err := p.host.store.ListRemoteSources(ctx, node, p.dropID, p.keyRange)
			mutex.Lock()
			defer mutex.Unlock()
			sources, hasFailed = append(sources, listed...), hasFailed || err != nil
		})
	}
	calls.Wait()
	return sources, hasFailed
}

// rankSource orders sources by the work that they save. Higher is better.
func rankSource(source generationstore.Source, keyRange keyspace.Range) []uint64 {
	switch manifest := source.Manifest; {
	case manifest.GetIsReplacement():
		return []uint64{0, manifest.GetThrough()}
	case !source.GetRange().Covers(keyRange):
		return []uint64{1, manifest.GetObjectCount(), manifest.GetThrough()}
	default:
		return []uint64{2, manifest.GetThrough()}
	}
}

// loadBestSource returns nil if no source loads. If allowsPartial, a source may lack segments.
func (p *partition) loadBestSource(ctx context.Context, sources []generationstore.Source, allowsPartial bool) *lineage {
	slices.SortStableFunc(sources, func(a, b generationstore.Source) int {
		return cmp.Or(slices.Compare(rankSource(b, p.keyRange), rankSource(a, p.keyRange)), cmp.Compare(b.Location.Lineage, a.Location.Lineage))
	})
	for _, source := range sources {
		if slices.Contains(p.timedOutNodes, source.Node) {
			continue
		}
		directory := p.getDirectory(source.Location.Lineage)
		var err error
		isLocal := source.Node == p.host.config.NodeID
		if !isLocal || source.Location != directory.Location {
			err = directory.CopyGeneration(ctx, source, nil, allowsPartial)
		}
		loaded := newLineage(p, directory)
		if err == nil {
			err = loaded.loadGeneration(ctx, source.Manifest, allowsPartial)
		}
		if err == nil {
			if !isLocal || source.Manifest.Builder != p.host.config.NodeID {
				loaded.recovery = recoveryStandby
			}
			return loaded
		}
		if loaded.close(false); ctx.Err() != nil {
			break
		}
		// A node with a stalled disk may still list its generations.
		if errors.Is(err, context.DeadlineExceeded) {
			p.timedOutNodes = append(p.timedOutNodes, source.Node)
		}
		p.logger.Warn("cannot load an index generation", "source_node", source.Node, "location", source.Location, "error", err)
	}
	return nil
}

// openReplacement resumes the rebuild that follows current, or begins it.
func (p *partition) openReplacement(ctx context.Context, current *lineage) *lineage {
	directory := p.getDirectory(current.directory.Location.Lineage + 1)
	replacement := newLineage(p, directory)
	if manifest, err := directory.ReadManifest(); err == nil && manifest.IsReplacement {
		if replacement.loadGeneration(ctx, manifest, true) != nil {
			replacement.close(false)
			replacement = newLineage(p, directory)
		}
	}
	replacement.recovery = recoveryRebuild
	replacement.progress.expectedCount = current.getObjectCount()
	return replacement
}

// loadGeneration fills a lineage that has not started. If manifest covers only a part of the range,
// the lineage gets the text but no bindings.
func (l *lineage) loadGeneration(ctx context.Context, manifest *builderpb.Manifest, allowsPartial bool) error {
	indexed := roaring.New()
	for _, file := range manifest.Segments {
		opened, err := l.openSegment(ctx, file)
		if err == nil {
			l.segments = append(l.segments, &textSegment{Segment: opened, file: file})
			indexed.Or(opened.GetDocuments())
		} else if !allowsPartial || ctx.Err() != nil {
			return err
		}
	}
	var set *bindings.Set
	hasEqualLosses := topology.DecodeRangeSet(manifest.LostRanges).Intersect(keyspace.NewRangeSet(l.keyRange)).IsEqual(l.partition.lostRanges)
	if topology.DecodeRange(manifest.Range).Covers(l.keyRange) && hasEqualLosses {
		var err error
		if set, err = l.loadBindings(ctx, manifest); err != nil {
			return err
		}
	}
	releaseMemory, err := l.host.reserveScratchMemory(ctx, manifest.ObjectCount)
	if err != nil {
		return err
	}
	defer releaseMemory()
	bound := roaring.New()
	if set != nil {
		if bound = set.CollectDocuments(); topology.DecodeRange(manifest.Range) != l.keyRange {
			// The documents of the other keys are dead, so the first merge reclaims them.
			l.changeCount++
			indexed.And(bound)
		}
	}
	var encoded bytes.Buffer
	if l.directory.HasFile(manifest.ContentTable) {
		encoded.Grow(int(manifest.ContentTable.GetSize()))
	}
	if err := l.directory.ReadFile(ctx, nil, manifest.ContentTable, &encoded); err != nil {
		return err
	}
	tracker, err := coverage.DecodeTracker(l.host.pages, encoded.Bytes(), indexed, bound)
	if err != nil {
		return err
	}
	l.tracker, l.manifest, l.rebuildCount, l.recovery = tracker, manifest, manifest.RebuildCount, recoveryJournal
	l.persistedNextDocument, l.erasedPurgeTimeMs = tracker.GetNextDocument(), manifest.ErasedPurgeTimeMs
	if set != nil {
		l.tracker.FinishRound(set, nil)
		l.progress.nextDocument = tracker.GetNextDocument()
	}
	return nil
}

func (l *lineage) openSegment(ctx context.Context, file *builderpb.File) (*segment.Segment, error) {
	if err := l.directory.ReadFile(ctx, nil, file, io.Discard); err != nil {
		return nil, err
	}
	opened, err := segment.Open(l.host.config.FS, l.directory.GetPath(file.Name))
	if err == nil {
		opened.EnablePaging(l.host.pages)
	}
	return opened, err
}

func (l *lineage) loadBindings(ctx context.Context, manifest *builderpb.Manifest) (*bindings.Set, error) {
	if err := l.directory.ReadFile(ctx, nil, manifest.Bindings, io.Discard); err != nil {
		return nil, err
	}
	if shared := l.shareBindings(manifest); shared != nil {
		return shared, nil
	}
	file, err := l.host.config.FS.Open(l.directory.GetPath(manifest.Bindings.GetName()))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	set, err := bindings.Decode(l.host.pages, file, l.keyRange, func() error { return l.waitForPageMemory(ctx) })
	if err != nil {
		return nil, err
	}
	// A manifest reuses the file of an earlier one if no commit has touched the range since.
	if _, through := set.GetInterval(); through < manifest.Through {
		set = set.Apply(nil, manifest.Through)
	}
	return set, nil
}
