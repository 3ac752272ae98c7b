package backup

import (
	"cmp"
	"context"
	"iter"
	"slices"
	"sort"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/keyspace"
)

// segmentPrefetchCount is low because a decoded segment can take maxSegmentBytes.
const segmentPrefetchCount = 8

// replay derives the packs of a restore point, or of one prefix of it. A derived pack is a table in the scratch database.
// Its bodies are there too if the log wrote their keys, and otherwise in its origin, the snapshot's pack of the same range.
type replay struct {
	// files has no scratch database.
	files   store
	scratch *scratch
	options Options
	point   *restorePoint
	// parts has those of point.chain.
	parts []logPart

	// bodyMutexes is indexed by the first byte of a digest.
	bodyMutexes [256]sync.Mutex
	// missingCount is the number of bodies that the scratch database lacks.
	missingCount atomic.Int64
}

type logPart struct {
	owner segment
	name  digest
}

// replayPoint returns a store that has the packs of the returned manifest. The caller removes its scratch database, also after an error.
func (s store) replayPoint(ctx context.Context, point *restorePoint, options Options) (store, *manifest, error) {
	replayed, m, err := s.replayChain(ctx, point, options)
	if err != nil || options.isPartial() {
		return replayed, m, err
	}
	return replayed.addLastOutcomes(m, options)
}

// replayChain is replayPoint without the decisions that follow the last segment.
func (s store) replayChain(ctx context.Context, point *restorePoint, options Options) (store, *manifest, error) {
	recordPrefixes := slices.Concat(keyspace.RestoreCollectorPrefixes, listBucketRecordKeys(options.Prefix))
	if err := s.readBaseRecords(ctx, point, recordPrefixes); err != nil {
		return s, nil, err
	}
	if len(point.chain) == 0 && !options.isPartial() {
		return s, point.base, point.checkActiveFences(options)
	}
	db, err := openScratch(s.discardCache)
	if err != nil {
		return s, nil, err
	}
	r := &replay{files: s, scratch: db, options: options, point: point}
	options.Progress.StartPhase("Replaying", 0, 0)
	s.scratch = db
	var m *manifest
	outcomes := &outcomeReplay{scratch: db, version: point.version}
	packs, err := s.selectPacks(point.base, options.Prefix)
	if err == nil {
		err = prefetchInOrder(ctx, point.chain, segmentPrefetchCount, s.readSegment, func(owner segment, content *segmentContent) error {
			for _, name := range content.parts {
				r.parts = append(r.parts, logPart{owner, name})
			}
			options.Progress.AddDone(int64(len(content.commits)), 0)
			commits := point.selectCommits(content)
			for _, commit := range commits {
				for _, change := range commit.Changes {
					point.applyRecord(recordPrefixes, change.Key, change.Object)
				}
			}
			if options.isPartial() {
				return db.applyCommits(commits, r.isSelected)
			}
			return cmp.Or(db.applyCommits(commits, r.isSelected), outcomes.addSegment(content.outcomes))
		})
	}
	if err == nil {
		err = point.checkActiveFences(options)
	}
	if err == nil {
		err = r.collectBodies(ctx, packs)
	}
	if err == nil {
		m, err = r.derivePacks(ctx, packs)
	}
	if err == nil {
		err = outcomes.addPagesTo(m)
	}
	return s, m, err
}

func (r *replay) isSelected(key string) bool {
	return !r.options.isPartial() || keyspace.MatchesPrefix(key, r.options.Prefix)
}

// readBaseRecords sets point.records to the hidden records of its snapshot under prefixes.
func (s store) readBaseRecords(ctx context.Context, point *restorePoint, prefixes []string) error {
	point.records = map[string]quire.ObjectInfo{}
	for _, name := range slices.Backward(point.base.packs) {
		records, err := s.readTable(name)
		if err != nil || !records.hasHiddenRecords() {
			return err
		}
		for index := range records {
			point.applyRecord(prefixes, records[index].Key, &records[index])
		}
		if records[0].Key < slices.Min(prefixes) || ctx.Err() != nil {
			break
		}
	}
	return ctx.Err()
}

// applyRecord ignores a key outside prefixes. info is nil for a delete.
func (p *restorePoint) applyRecord(prefixes []string, key string, info *quire.ObjectInfo) {
	if !slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(key, prefix) }) {
		return
	}
	if delete(p.records, key); info != nil {
		p.records[key] = *info
	}
}

// selectPacks returns the packs of m that may have keys under prefix.
func (s store) selectPacks(m *manifest, prefix string) (packs []digest, err error) {
	if packs = m.packs; prefix == "" {
		return packs, nil
	}
	findPack := func(key string) int {
		return sort.Search(len(packs), func(index int) bool {
			objects, readErr := s.readTable(packs[index])
			err = cmp.Or(err, readErr)
			return readErr != nil || objects[len(objects)-1].Key >= key
		})
	}
	keyRange := keyspace.NewPrefixRange(prefix)
	start, end := findPack(keyRange.Start), min(findPack(keyRange.End)+1, len(packs))
	return packs[min(start, end):end], err
}

// derivePacks merges the changes into the tables of packs.
func (r *replay) derivePacks(ctx context.Context, packs []digest) (*manifest, error) {
	builder := &packBuilder{scratch: r.scratch, options: r.options, manifest: r.point.describeState()}
	pullChange, stop := iter.Pull2(r.scratch.scanChanges)
	defer stop()
	change, changeErr, hasChange := pullChange()
	// addChangesThrough reports whether a change has replaced key.
	addChangesThrough := func(key string) (isReplaced bool, err error) {
		for ; hasChange && change.Key <= key && err == nil; change, changeErr, hasChange = pullChange() {
			if isReplaced, err = change.Key == key, cmp.Or(changeErr, ctx.Err()); err == nil && change.Object != nil {
				err = builder.addObject(*change.Object)
			}
		}
		return isReplaced, err
	}
	err := prefetchInOrder(ctx, packs, tablePrefetchCount, r.files.readTable, func(name digest, objects table) error {
		builder.origin = name
		for _, info := range objects {
			isReplaced, err := addChangesThrough(info.Key)
			if err == nil && !isReplaced && r.isSelected(info.Key) {
				err = builder.addObject(info)
			}
			if err != nil {
				return err
			}
		}
		return builder.finishPack()
	})
	if err == nil {
		_, err = addChangesThrough(keyspace.MaxBound)
	}
	return builder.manifest, cmp.Or(err, builder.finishPack())
}

// describeState returns the manifest of p without its packs, its totals and the outcomes of the log. snapshotSecond stays,
// so that every later S3 date counts as modified.
func (p *restorePoint) describeState() *manifest {
	return &manifest{version: p.version, time: p.time, clusterID: p.base.clusterID, snapshotSecond: p.base.snapshotSecond, outcomePages: p.base.outcomePages}
}
