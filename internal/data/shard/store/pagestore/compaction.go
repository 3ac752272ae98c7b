package pagestore

import (
	"cmp"
	"slices"

	"github.com/palisade-docs/quire/internal/storage/disk"
)

// A checkpoint moves the live data of sparse files, as much as fits, and then releases them. While space
// is short, checkpoints follow each other, and each frees the space for the next.

// A file is sparse if its live data is below these percentages of FileBytes.
const (
	sparsePercent         = 33
	shortageSparsePercent = 85
	fullDiskSparsePercent = 97
)

// fileUsage describes a full file that a checkpoint has not released.
type fileUsage struct {
	number    uint32
	liveBytes int64
	hasPages  bool
	// isReferenced means that old values refer to the file, so that a move frees it only when they expire.
	isReferenced bool
	// hasFailedMove means that the checkpoint could not move all data, which happens after damage.
	hasFailedMove bool
}

// isSpaceShort reports whether less than twice the reserve is free.
func isSpaceShort(guard *disk.Guard) bool {
	freeBytes, reservedBytes := guard.EstimateSpace()
	return freeBytes < 2*reservedBytes
}

func (s *Store) publishFileUsages(usages []fileUsage) {
	slices.SortStableFunc(usages, func(a, b fileUsage) int { return cmp.Compare(a.liveBytes, b.liveBytes) })
	s.fileUsages.Store(&usages)
}

// selectSparseFiles returns the files that a checkpoint should move now. Their data takes at most half of the space
// above the reserve, or half of the free space of a full disk, unless there is only one.
func (s *Store) selectSparseFiles() (selected []fileUsage) {
	guard, fileBytes := s.config.Disk, int64(s.options.FileBytes)
	freeBytes, reservedBytes := guard.EstimateSpace()
	percent, budgetBytes := int64(sparsePercent), (freeBytes-reservedBytes)/2
	if freeBytes < reservedBytes {
		percent, budgetBytes = fullDiskSparsePercent, freeBytes/2
	} else if isSpaceShort(guard) {
		percent = shortageSparsePercent
	}
	// Referenced files take their space twice until their old values expire. Those that have moved already come first.
	referencedBudgetBytes, retiredCount := budgetBytes, 0
	for _, usage := range *s.fileUsages.Load() {
		if usage.liveBytes >= fileBytes*percent/100 {
			if !s.files.isRetired(usage.number) || !usage.hasPages || retiredCount == maxRetiredMoveCount || percent > sparsePercent {
				continue
			}
			retiredCount++
		}
		if usage.isReferenced {
			if referencedBudgetBytes -= fileBytes; referencedBudgetBytes < 0 {
				continue
			}
		}
		if usage.liveBytes == 0 || !usage.hasPages && percent > sparsePercent {
			continue
		}
		if budgetBytes -= usage.liveBytes; budgetBytes < 0 && (len(selected) > 0 || !guard.HasRoomForCopy(guard.GetPendingBytes()+usage.liveBytes*3/2)) {
			break
		}
		selected = append(selected, usage)
	}
	return selected
}

// isCompactionUrgent reports whether space is short, and a checkpoint would free some or find sparse files.
func (s *Store) isCompactionUrgent() bool {
	if !isSpaceShort(s.config.Disk) {
		return false
	}
	freeBytes, reservedBytes := s.config.Disk.EstimateSpace()
	return s.garbageBytes.Load() >= max(int64(s.options.FileBytes), (freeBytes-reservedBytes)/2) ||
		slices.ContainsFunc(s.selectSparseFiles(), func(usage fileUsage) bool { return !usage.hasFailedMove })
}
