package backup

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/palisade-docs/quire"
)

// totals has the object count and the byte count of a snapshot.
type totals [2]int64

// declineDivisor makes a decline significant once it has reached a tenth of the peak.
const declineDivisor = 10

func isSignificantDecline(peak, total int64) bool {
	return total < peak && (peak-total)*declineDivisor >= peak
}

func (m *manifest) getTotals() totals { return totals{m.objectCount, m.byteCount} }

// getPeak returns the highest total since the last significant decline, through m.
func (m *manifest) getPeak(metric int) int64 { return m.getTotals()[metric] + m.belowPeak[metric] }

// inheritPeak makes small declines add up, although the snapshots before them are removed.
func (m *manifest) inheritPeak(previous *manifest) {
	for metric, total := range m.getTotals() {
		if peak := previous.getPeak(metric); total < peak && !isSignificantDecline(peak, total) {
			m.belowPeak[metric] = peak - total
		}
	}
}

// decline describes the totals after a snapshot, until they have reached its own again.
type decline struct {
	// depth is the largest amount by which a total was lower, if that was significant.
	depth totals
	// isHalved is set if a total fell to half of its peak.
	isHalved bool
	// openPeaks has the peak of each total that has declined significantly and not recovered, and otherwise 0.
	openPeaks totals
}

// measureDecline compares m with later, which is in ascending order, and with the removed snapshots that m has recorded.
func (m *manifest) measureDecline(later []*manifest) (result decline) {
	for metric, total := range m.getTotals() {
		lowest, hasRecovered := total-m.declineDepth[metric], false
		for _, next := range later {
			if hasRecovered = next.getTotals()[metric] >= total; hasRecovered {
				break
			}
			lowest = min(lowest, next.getTotals()[metric])
		}
		peak := m.getPeak(metric)
		if lowest == total || !isSignificantDecline(peak, lowest) {
			continue
		}
		if result.depth[metric], result.isHalved = total-lowest, result.isHalved || lowest <= peak/2; !hasRecovered {
			result.openPeaks[metric] = peak
		}
	}
	return result
}

// describeLowestTotals omits a total without a significant decline, whose lowest value is not recorded.
func (m *manifest) describeLowestTotals(after decline) string {
	var descriptions []string
	for metric, unit := range []string{"objects", "bytes"} {
		if after.depth[metric] != 0 {
			descriptions = append(descriptions, fmt.Sprint(m.getTotals()[metric]-after.depth[metric], " ", unit))
		}
	}
	return strings.Join(descriptions, " and ")
}

// recordDeclines stores in each manifest that is not in expired the decline after it, so that it outlasts the snapshots
// that show it. It returns the versions that may be removed: on a full disk, expired without those snapshots.
func (u *updater) recordDeclines(snapshots []*manifest, latest *manifest, expired []quire.Version) ([]quire.Version, error) {
	for index, m := range snapshots {
		later, name := snapshots[index+1:], formatEarlierManifestName(m.version)
		updated := *m
		updated.declineDepth = m.measureDecline(later).depth
		if updated.declineDepth == m.declineDepth || !isOwnVersion(m, latest) || slices.Contains(expired, m.version) {
			continue
		}
		writeErr := u.writeManifestFile(name, &updated)
		if writeErr == nil {
			continue
		} else if !errors.Is(writeErr, syscall.ENOSPC) && !errors.Is(writeErr, syscall.EDQUOT) {
			return nil, writeErr
		} else if err := u.Remove(name + temporarySuffix); err != nil {
			return nil, err
		}
		for _, version := range updated.findLowestVersions(later) {
			if expiredIndex := slices.Index(expired, version); expiredIndex >= 0 {
				expired = slices.Delete(expired, expiredIndex, expiredIndex+1)
				u.options.Warn(fmt.Sprintf("version %d is retained until a prune has space to record the decline after version %d: %v", version, m.version, writeErr))
			}
		}
	}
	return expired, nil
}

// findLowestVersions returns, for each total that has declined, the first of later that is lower by m.declineDepth.
func (m *manifest) findLowestVersions(later []*manifest) (versions []quire.Version) {
	for metric, depth := range m.declineDepth {
		index := slices.IndexFunc(later, func(next *manifest) bool { return m.getTotals()[metric]-next.getTotals()[metric] == depth })
		if depth != 0 && index >= 0 {
			versions = append(versions, later[index].version)
		}
	}
	return versions
}

// findOldestKept returns the index of the oldest of snapshots that Options.KeepCount or Options.KeepDuration retains.
func (o Options) findOldestKept(snapshots []*manifest, latest *manifest) int {
	ownCount, oldestKept := uint(1), latest
	for index, m := range slices.Backward(snapshots) {
		if !isOwnVersion(m, latest) {
			continue
		}
		if ownCount >= o.KeepCount && (o.KeepDuration == 0 || !oldestKept.time.IsZero() && time.Since(oldestKept.time) >= o.KeepDuration) {
			return index + 1
		}
		ownCount, oldestKept = ownCount+1, m
	}
	return 0
}

// selectExpiredVersions returns the versions of snapshots that are beyond Options.KeepCount or Options.KeepDuration, and
// that no rule spares. It neither counts nor selects a version that may be of another cluster or history.
func (u *updater) selectExpiredVersions(snapshots []*manifest, latest *manifest) (expired []quire.Version, err error) {
	if u.options.KeepCount == 0 && u.options.KeepDuration == 0 {
		return nil, nil
	}
	names, err := u.List("")
	if err != nil {
		return nil, err
	}
	// One snapshot is spared for each peak of a decline that may continue.
	var sparedPeaks totals
	keptIndex := u.options.findOldestKept(snapshots, latest)
	for index, m := range snapshots {
		warnOfRetention := func(format string, arguments ...any) {
			u.options.Warn(fmt.Sprintf("version %d is retained, because %s; `backup --remove %[1]d` removes it", m.version, fmt.Sprintf(format, arguments...)))
		}
		after, isNewPeak := m.measureDecline(snapshots[index+1:]), false
		for metric, peak := range after.openPeaks {
			if peak != 0 && peak != sparedPeaks[metric] {
				sparedPeaks[metric], isNewPeak = peak, true
			}
		}
		switch holdName := findHoldName(names, m.version); {
		case m.version == latest.version:
		case !isOwnVersion(m, latest):
			warnOfRetention("it may be of another cluster or history")
		case index >= keptIndex:
		case slices.Contains(names, formatRevertedName(m.version)):
			warnOfRetention("the cluster was reverted, and may lack commits that it or its log has")
		case after.isHalved || isNewPeak:
			warnOfRetention("it has %d objects of %d bytes, and later versions had only %s", m.objectCount, m.byteCount, m.describeLowestTotals(after))
		case holdName != "":
			u.options.Warn(fmt.Sprintf("version %d is retained for an unfinished restore; if that was abandoned, delete %s", m.version, u.Locate(holdName)))
		default:
			expired = append(expired, m.version)
		}
	}
	return expired, nil
}
