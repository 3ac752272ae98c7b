package backup

import (
	"cmp"
	"context"
	"encoding/binary"
	"slices"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/codec"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/data/retention"
	"github.com/palisade-docs/quire/internal/data/retention/retentionpb"
)

const (
	// A key under scratchEvent ends with eventSeparator, which no ordinary key has, and a big-endian version.
	eventSeparator   = 0xff
	eventSuffixBytes = 1 + 8
	// These two events precede the rows of a key. They have the header and the version of its object in the snapshot.
	headerEventVersion, currentEventVersion = 0, keyspace.InitialVersion
	// An imported page ends at maxPackObjectCount rows or maxImportedPageBytes.
	maxImportedPageBytes = 1 << 20
)

// historyReplay derives the history of a restore point from that of its snapshot and from the log. It groups their
// events by key in a scratch database, and leaves the pages to import and the bodies that they need there.
type historyReplay struct {
	files store
	point *restorePoint
	db    *scratch
	// exported has the horizons of the snapshot, and table has also applied the log.
	exported, table retention.Table
	exportTimeMs    uint64
	// horizons is complete after derivePages.
	horizons *retentionpb.Archive
	// parts has those of point.chain.
	parts    []logPart
	rowCount int64
	// erasedVersions has the erasures in the log of writes that precede it, by keyspace.Erasure.Name.
	erasedVersions map[string]quire.Version

	// page is unfinished.
	page      retentionpb.Archive
	pageBytes int
}

// replayHistory leaves db nil if the point has no retention. restored has the point's objects. The caller removes db,
// also after an error.
func (r *historyReplay) replayHistory(ctx context.Context, restored *manifest) (err error) {
	if hasRetention, err := r.files.hasRetention(restored); !hasRetention || err != nil {
		return err
	}
	base := r.point.base
	r.erasedVersions = map[string]quire.Version{}
	r.horizons = &retentionpb.Archive{Versions: []*retentionpb.VersionInterval{{First: base.version, Last: base.version}}}
	if r.db, err = openScratch(r.files.discardCache); err != nil {
		return err
	}
	if err := r.addSnapshotEvents(ctx); err != nil {
		return err
	}
	if err := prefetchInOrder(ctx, r.point.chain, segmentPrefetchCount, r.files.readSegment, r.addLogEvents); err != nil {
		return err
	}
	// The log omits the commits without a change, which may end the point.
	if count := len(r.horizons.Versions); count > 0 && keyspace.IsSameHistory(r.horizons.Versions[count-1].Last, r.point.version) {
		r.horizons.Versions[count-1].Last = max(r.horizons.Versions[count-1].Last, r.point.version)
	}
	err = r.files.visitObjects(ctx, restored, func(info *quire.ObjectInfo) error {
		return r.db.setValue(scratchLiveBody, info.SHA256, []byte(info.Key))
	})
	if err != nil {
		return err
	}
	return r.derivePages(ctx)
}

func (s store) hasRetention(m *manifest) (bool, error) {
	for _, name := range slices.Backward(m.packs) {
		records, err := s.readTable(name)
		if err != nil || !records.hasHiddenRecords() {
			return false, err
		}
		if slices.ContainsFunc(records, func(record quire.ObjectInfo) bool { return keyspace.RetentionRange.Contains(record.Key) }) {
			return true, nil
		}
	}
	return false, nil
}

// visitObjects omits the hidden records.
func (s store) visitObjects(ctx context.Context, m *manifest, visit func(*quire.ObjectInfo) error) error {
	return s.visitTables(ctx, m, func(_ digest, objects table) (err error) {
		for index := 0; index < len(objects) && err == nil && !objects.hasHiddenRecords(); index++ {
			err = visit(&objects[index])
		}
		return err
	})
}

// setEvent stores the value of a row for a commit of the snapshot, and a write for one of the log.
func (r *historyReplay) setEvent(key string, version quire.Version, value []byte) error {
	return r.db.setKey(binary.BigEndian.AppendUint64(append([]byte(scratchEvent+key), eventSeparator), version), value)
}

// encodeHeader returns nil for a nil info.
func encodeHeader(info *quire.ObjectInfo) []byte {
	if info == nil {
		return nil
	}
	return (&object.Descriptor{
		Size: uint64(info.Size), SHA256: info.SHA256, ContentType: info.ContentType, IsTypeDeclared: info.IsTypeDeclared, Metadata: info.Metadata,
		WriteTimeMs: encodeTime(info.WriteTime), ChangeTimeMs: encodeTime(info.ChangeTime),
	}).Append(nil)
}

func (r *historyReplay) addSnapshotEvents(ctx context.Context) error {
	versions := versionReader{files: r.files, pages: r.point.base.history.pages}
	err := r.files.visitObjects(ctx, r.point.base, func(info *quire.ObjectInfo) error {
		version, err := versions.readVersion()
		if err != nil {
			return err
		}
		r.addSnapshotVersion(version)
		return r.setEvent(info.Key, headerEventVersion, append(binary.BigEndian.AppendUint64(nil, version), encodeHeader(info)...))
	})
	if err != nil {
		return err
	}
	return prefetchInOrder(ctx, versions.pages, segmentPrefetchCount, r.files.readHistoryPage, func(_ digest, page *retentionpb.Archive) (err error) {
		if len(page.TimeJumps) == 0 {
			page.TimeJumps = retention.EstimateTimeJumps(page)
		}
		r.table.MergeHorizons(page)
		r.exported.MergeHorizons(page)
		r.exportTimeMs = max(r.exportTimeMs, page.TimeMs)
		r.horizons.Versions, r.horizons.TimeMs = page.Versions, max(r.horizons.TimeMs, page.TimeMs)
		for _, row := range page.Rows {
			timeMs, _ := binary.Uvarint(row.Value)
			if retention.IsCurrentVersion(row) {
				row.Version, row.Value = currentEventVersion, binary.BigEndian.AppendUint64(nil, row.Version)
			}
			r.horizons.TimeMs, err = max(r.horizons.TimeMs, timeMs), cmp.Or(err, r.setEvent(row.Key, row.Version, row.Value))
		}
		return err
	})
}

func (r *historyReplay) addLogEvents(owner segment, content *segmentContent) (err error) {
	for _, name := range content.parts {
		r.parts = append(r.parts, logPart{owner, name})
	}
	if len(content.outages) > 0 {
		r.table.MergeHorizons(&retentionpb.Archive{TimeJumps: content.outages})
	}
	for _, commit := range r.point.selectCommits(content) {
		timeMs := encodeTime(commit.Time)
		r.addVersion(commit.Version, timeMs)
		// A key that gets a new object after a move took its old one is its own source.
		moveSources := map[string]string{}
		for _, change := range commit.Changes {
			moveSources[change.MovedFrom] = change.MovedFrom
		}
		var hiddenMutations []object.Mutation
		for _, change := range commit.Changes {
			header := encodeHeader(change.Object)
			if keyspace.IsHidden(change.Key) {
				if erasure, isErasure := keyspace.ParseErasureKey(change.Key, commit.Version); isErasure && erasure.Version <= r.point.base.version {
					r.erasedVersions[erasure.Name] = erasure.Version
				}
				hiddenMutations = append(hiddenMutations, object.Mutation{Key: change.Key, Descriptor: header})
				continue
			}
			var moves object.MoveEncoder
			moves.AddKey(change.Key, cmp.Or(change.MovedFrom, moveSources[change.Key]))
			fields := codec.AppendField(codec.AppendField(nil, object.TagPrincipal, commit.Principal), object.TagMoves, moves.Encoded)
			err = cmp.Or(err, r.setEvent(change.Key, commit.Version, append(codec.AppendBytes(binary.AppendUvarint(nil, timeMs), fields), header...)))
		}
		slices.SortFunc(hiddenMutations, func(a, b object.Mutation) int { return cmp.Compare(a.Key, b.Key) })
		r.table.ApplyCommits([]object.Commit{{Version: commit.Version, TimeMs: timeMs, Mutations: hiddenMutations}})
	}
	return err
}

// addSnapshotVersion makes the version of an object readable, unless it is 0. The export of a cluster with a retention replaces the result.
func (r *historyReplay) addSnapshotVersion(version quire.Version) {
	intervals := r.horizons.Versions
	index := slices.IndexFunc(intervals, func(interval *retentionpb.VersionInterval) bool {
		return version <= interval.Last || keyspace.IsSameHistory(interval.Last, version)
	})
	switch {
	case version == 0 || index < 0:
	case keyspace.IsSameHistory(min(version, intervals[index].First), intervals[index].First):
		intervals[index].First, intervals[index].Last = min(intervals[index].First, version), max(intervals[index].Last, version)
	default:
		r.horizons.Versions = slices.Insert(intervals, index, &retentionpb.VersionInterval{First: version, Last: version})
	}
}

// addVersion omits the versions that a forced recovery has skipped.
func (r *historyReplay) addVersion(version quire.Version, timeMs uint64) {
	r.horizons.TimeMs = max(r.horizons.TimeMs, timeMs)
	if count := len(r.horizons.Versions); count > 0 && keyspace.IsSameHistory(r.horizons.Versions[count-1].Last, version) {
		r.horizons.Versions[count-1].Last = version
	} else {
		r.horizons.Versions = append(r.horizons.Versions, &retentionpb.VersionInterval{First: version - 1, Last: version})
	}
}

func (r *historyReplay) derivePages(ctx context.Context) error {
	var rebuild retention.KeyRebuild
	// unversionedKey has an object in the snapshot, whose version the snapshot has not yet stated.
	var unversionedKey string
	checkUnversionedKey := func() {
		if unversionedKey != "" {
			r.table.RaiseIncompleteHorizons(&r.exported, unversionedKey, retention.Horizon{Version: r.point.base.version, TimeMs: r.exportTimeMs})
		}
		unversionedKey = ""
	}
	err := r.db.scanValues(ctx, scratchEvent, func(eventKey, value []byte) error {
		if key := eventKey[:len(eventKey)-eventSuffixBytes]; string(key) != rebuild.Key {
			checkUnversionedKey()
			if err := r.addRow(rebuild.BuildCurrentVersion(), nil); err != nil {
				return err
			}
			rebuild = retention.KeyRebuild{Table: &r.table, EndTimeMs: r.horizons.TimeMs, Key: string(key)}
		}
		version := binary.BigEndian.Uint64(eventKey[len(eventKey)-8:])
		switch {
		case version == headerEventVersion:
			// A snapshot of release 0.5.0 has the version only if a retention covered the key. Otherwise the key has no
			// earlier write in the history, so an erasure at or below the snapshot is that of this object.
			erasedVersion := r.erasedVersions[keyspace.NewErasure(rebuild.Key, 0).Name]
			rebuild.Current.Version = cmp.Or(binary.BigEndian.Uint64(value), erasedVersion, r.point.base.version)
			rebuild.Current.Descriptor, unversionedKey = slices.Clone(value[8:]), rebuild.Key
			return nil
		case version == currentEventVersion:
			rebuild.Current.Version, unversionedKey = binary.BigEndian.Uint64(value), ""
			return nil
		case version <= r.point.base.version:
			return r.addRow(rebuild.AddSnapshotRow(version, value))
		}
		reader := codec.NewReader(slices.Clone(value))
		commit := object.Commit{Version: version, TimeMs: reader.ReadUvarint(), Fields: reader.ReadBytes()}
		commit.Mutations = []object.Mutation{{Key: rebuild.Key, Descriptor: reader.GetRemaining()}}
		return r.addRow(rebuild.AddWrite(&commit))
	})
	checkUnversionedKey()
	err = cmp.Or(r.addRow(rebuild.BuildCurrentVersion(), err), r.finishPage())
	final := r.table.Encode()
	r.horizons.Rules, r.horizons.Purges, r.horizons.TimeJumps = final.GetRules(), final.GetPurges(), r.table.ListRetainedTimeJumps()
	return err
}

// addRow names the source of the body of row, unless that is nil or rowErr is set.
func (r *historyReplay) addRow(row *retentionpb.ArchivedRow, rowErr error) error {
	if row == nil || rowErr != nil {
		return rowErr
	}
	size, name, err := retention.GetArchivedBody(row)
	if err == nil && size > 0 {
		row.SourceKey, err = r.chooseSource(name, size)
	}
	r.page.Rows, r.pageBytes = append(r.page.Rows, row), r.pageBytes+row.SizeVT()
	if err == nil && (len(r.page.Rows) == maxPackObjectCount || r.pageBytes >= maxImportedPageBytes) {
		return r.finishPage()
	}
	return err
}

// chooseSource returns the key of a restored object with the body, or else marks it for staging.
func (r *historyReplay) chooseSource(name digest, size uint64) (string, error) {
	if key, isLive, err := r.db.getValue(scratchLiveBody, name); isLive || err != nil {
		return string(key), err
	}
	return formatStagingKey(name), r.db.setValue(scratchNeededBody, name, binary.AppendUvarint(nil, size))
}

func (r *historyReplay) finishPage() error {
	encodedPage, err := r.page.MarshalVT()
	if len(encodedPage) == 0 {
		return err
	}
	r.rowCount, r.page.Rows, r.pageBytes = r.rowCount+int64(len(r.page.Rows)), nil, 0
	return r.db.setKey(binary.BigEndian.AppendUint64([]byte(scratchSpooledPage), uint64(r.rowCount)), encodedPage)
}
