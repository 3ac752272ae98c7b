package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/keyspace"
)

// revertedPrefix and a version name an empty file. The cluster was reverted to before the end of that snapshot's log, so
// the snapshot and its log may have the only copy of some commits. A revert leaves no version jump that would show it later.
const revertedPrefix = "reverted."

func formatRevertedName(version quire.Version) string {
	return revertedPrefix + strconv.FormatUint(version, 10)
}

// recordRevert keeps Options.KeepCount and Options.KeepDuration from removing base.
func (s store) recordRevert(base *manifest) error {
	name := formatRevertedName(base.version)
	if isRecorded, err := s.Exists(name); isRecorded || err != nil || base.version == 0 {
		return err
	}
	return s.writeFile(name, nil)
}

// detectRevert calls handleRevert if the cluster has another commit at the last saved version. Past the journal retention
// it leaves that to checkRevertProbe.
func (w *writer) detectRevert(ctx context.Context) error {
	base, err := w.readNewestIntactManifest()
	if err != nil || base.clusterID == "" {
		return err
	}
	segments, err := w.listSegmentsFrom(base.version)
	if err != nil {
		return err
	}
	chain, _ := findChain(segments, base.version, math.MaxUint64)
	mark, err := w.readLastMark(&restorePoint{base: base, chain: chain})
	if errors.Is(err, ErrDamaged) {
		mark = base.getCommitMark()
	} else if err != nil {
		return err
	}
	switch value, err := readCommitMark(ctx, w.client, mark.version); {
	case err != nil:
		return err
	case value == unknownMark:
		w.probe = revertProbe{base: base, chain: chain, through: mark.version}
		return nil
	case mark.matchesValue(value):
		return nil
	case mark.value == unknownMark:
		return w.recordRevert(base)
	}
	return w.handleRevert(base, mark.version)
}

// handleRevert calls recordRevert, and refuses a snapshot that would take the place of lastSaved.
func (w *writer) handleRevert(base *manifest, lastSaved quire.Version) error {
	if err := w.recordRevert(base); err != nil || w.snapshot.Version() > lastSaved {
		return err
	}
	return fmt.Errorf("%w: %s has another commit at version %d, and the cluster has no later one", ErrOtherCluster, w.Locate(""), lastSaved)
}

// revertProbe finds a revert that the journal no longer shows. If any object of the snapshot has a reused version, then so has
// the newest one at or below the last saved version, and the backup lacks its write. The zero value selects no object.
type revertProbe struct {
	base    *manifest
	chain   []segment
	through quire.Version
	newest  quire.ObjectInfo
}

func (p *revertProbe) addObject(info *quire.ObjectInfo) {
	if p.newest.Version < info.Version && info.Version <= p.through {
		p.newest = *info
	}
}

// checkRevertProbe follows the listing of the snapshot.
func (w *writer) checkRevertProbe() error {
	if isReverted, err := w.evaluateRevertProbe(); !isReverted {
		return err
	}
	return w.handleRevert(w.probe.base, w.probe.through)
}

// evaluateRevertProbe skips a version before a jump that the backup has passed, and a damaged file, which an update must outlast.
// A later jump is no reason to skip, since the snapshots before a resumption expire like any other.
func (w *writer) evaluateRevertProbe() (isReverted bool, err error) {
	p := &w.probe
	if p.newest.Version == 0 || !keyspace.IsSameHistory(p.newest.Version, p.through) {
		return false, nil
	}
	var isSaved bool
	if p.newest.Version <= p.base.version {
		isSaved, err = w.hasSnapshotObject(p.base, &p.newest)
	} else {
		isSaved, err = w.hasLoggedObject(p.chain, &p.newest)
	}
	if errors.Is(err, ErrDamaged) {
		return false, nil
	}
	return !isSaved && err == nil, err
}

// checkIdleRevert returns errLogGap or ErrOtherCluster if the cluster was reverted, and its journal now starts between mark and
// the end of point, as after an idle period. A watch from that end then succeeds, although checkCommitMarks cannot compare mark.
// Only that case costs a listing of all objects.
func (u *updater) checkIdleRevert(ctx context.Context, point *restorePoint, mark commitMark) error {
	if value, err := readCommitMark(ctx, u.client, mark.version); err != nil || value != unknownMark || mark.version <= keyspace.InitialVersion {
		return err
	}
	snapshot, err := u.client.Snapshot(ctx)
	if err != nil {
		return err
	}
	defer snapshot.Close()
	if snapshot.Version() > point.version {
		// If the journal lacks the next commit too, the watch reports the gap.
		if value, err := readCommitMark(ctx, u.client, point.version+1); err != nil || value == unknownMark {
			return err
		}
	}
	w := &writer{updater: u, snapshot: snapshot, probe: revertProbe{base: point.base, chain: point.chain, through: point.version}}
	for item, err := range scanSavedObjects(ctx, snapshot) {
		if err != nil {
			return err
		}
		w.probe.addObject(&item.ObjectInfo)
	}
	if isReverted, err := w.evaluateRevertProbe(); !isReverted {
		return err
	}
	return cmp.Or(w.handleRevert(point.base, point.version),
		fmt.Errorf("%w: the cluster has another write at version %d than the backup, so it was reverted", errLogGap, w.probe.newest.Version))
}

// hasSnapshotObject bisects the packs of m, which are in key order.
func (s store) hasSnapshotObject(m *manifest, info *quire.ObjectInfo) (bool, error) {
	for packs := m.packs; len(packs) > 0; {
		middle := len(packs) / 2
		switch objects, err := s.readTable(packs[middle]); {
		case err != nil:
			return false, err
		case objects.hasHiddenRecords() || info.Key < objects[0].Key:
			packs = packs[:middle]
		case info.Key > objects[len(objects)-1].Key:
			packs = packs[middle+1:]
		default:
			return slices.ContainsFunc(objects, func(saved quire.ObjectInfo) bool { return isSameWrite(info, &saved) }), nil
		}
	}
	return false, nil
}

// isSameWrite also compares the change times, which alone tell a repeated move or a restore of a prefix from the saved write.
// A table of oldestFormatVersion has none.
func isSameWrite(current, saved *quire.ObjectInfo) bool {
	return isSameObject(current, saved) && (current.ChangeTime.IsZero() || saved.ChangeTime.IsZero() || current.ChangeTime.Equal(saved.ChangeTime))
}

// hasLoggedObject reports whether chain has the write of info at its version.
func (s store) hasLoggedObject(chain []segment, info *quire.ObjectInfo) (bool, error) {
	index := slices.IndexFunc(chain, func(name segment) bool { return info.Version <= name.through })
	content, err := s.readSegment(chain[index])
	if err != nil {
		return false, err
	}
	return slices.ContainsFunc(content.commits, func(commit quire.WatchEvent) bool {
		return commit.Version == info.Version && slices.ContainsFunc(commit.Changes, func(change quire.Change) bool {
			return change.Object != nil && isSameWrite(info, change.Object)
		})
	}), nil
}
