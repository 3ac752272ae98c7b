package disk

import "github.com/cockroachdb/pebble/v2/vfs"

const (
	maxReservedBytes = 1 << 30
	// maxBallastBytes holds the live chunks of any one pack, so that compaction can start.
	maxBallastBytes = 64 << 20
	// minSegmentsPerDisk keeps a log segment, the unit of reclamation, well below the ballast.
	minSegmentsPerDisk = 256
	minSegmentBytes    = 64 << 10
)

// SpaceLevel says which writes a disk has room for.
type SpaceLevel int

const (
	// SpaceAvailable admits all writes.
	SpaceAvailable SpaceLevel = iota
	// SpaceReserved admits only deletes, control entries and compaction.
	SpaceReserved
	// SpaceExhausted admits only the commits that release history. The remainder lets the log advance the floors that free space.
	SpaceExhausted
)

// GetReservedBytes returns the free space that puts may not use.
func GetReservedBytes(usage vfs.DiskUsage) uint64 { return min(maxReservedBytes, usage.TotalBytes/10) }

func getMaxBallastBytes(usage vfs.DiskUsage) uint64 {
	return min(maxBallastBytes, GetReservedBytes(usage)/4)
}

func getExhaustedBytes(usage vfs.DiskUsage) uint64 {
	return min(getMaxBallastBytes(usage), minBallastBytes) / 4
}

// GetSpaceLevel classifies usage. The zero usage, which stands for an unknown one, is SpaceAvailable.
func GetSpaceLevel(usage vfs.DiskUsage) SpaceLevel {
	switch {
	case usage.AvailBytes < getExhaustedBytes(usage):
		return SpaceExhausted
	case usage.AvailBytes < GetReservedBytes(usage):
		return SpaceReserved
	default:
		return SpaceAvailable
	}
}

// LimitSegmentBytes lowers segmentBytes if the disk that holds path is too small for such segments.
func LimitSegmentBytes(fs vfs.FS, path string, segmentBytes int) int {
	usage, err := fs.GetDiskUsage(path)
	if err != nil || usage.TotalBytes == 0 {
		return segmentBytes
	}
	return int(min(uint64(segmentBytes), max(usage.TotalBytes/minSegmentsPerDisk, minSegmentBytes)))
}
