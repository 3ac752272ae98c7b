package backup

import (
	"context"
	"errors"
	"fmt"
	"math"
	"strconv"

	"github.com/palisade-docs/quire"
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

// detectRevert calls recordRevert if the cluster has another commit at the last saved version. It refuses a snapshot
// that would take the place of that version.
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
	if err := checkCommitMarks(ctx, w.client, mark); !errors.Is(err, errLogGap) {
		return err
	}
	if err := w.recordRevert(base); err != nil || mark.value == unknownMark || w.snapshot.Version() > mark.version {
		return err
	}
	return fmt.Errorf("%w: %s has another commit at version %d, and the cluster has no later one", ErrOtherCluster, w.Locate(""), mark.version)
}
