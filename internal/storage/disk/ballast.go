package disk

import (
	"errors"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// BallastFileName is the file in the data directory that holds space for deletes, in case
	// another program fills the disk. Its content has no meaning.
	BallastFileName = "ballast"
	// The ballast starts at minBallastBytes, and has its full size once the process has written
	// fullBallastWriteBytes. A node that stores little then takes little space.
	minBallastBytes       = 8 << 20
	fullBallastWriteBytes = 256 << 20
)

// adjustBallast removes the ballast when the disk is nearly full, and restores it once there is room.
func (g *Guard) adjustBallast(usage vfs.DiskUsage) {
	maxBytes := getMaxBallastBytes(usage)
	targetBytes := int64(maxBytes)
	if g.writtenBytes.Load() < fullBallastWriteBytes {
		targetBytes = min(targetBytes, minBallastBytes)
	}
	switch {
	case usage.AvailBytes < maxBytes/2:
		g.releaseBallast()
	case usage.AvailBytes >= 2*maxBytes && g.ballastBytes.Load() < targetBytes:
		// A file system that cannot preallocate runs without a ballast, and is not asked again.
		g.ballastBytes.Store(targetBytes)
		if err := g.allocateBallast(targetBytes); err != nil {
			g.config.Logger.Warn("allocating the ballast file failed", "bytes", targetBytes, "error", err)
		}
	}
}

func (g *Guard) allocateBallast(byteCount int64) error {
	file, err := g.FS.OpenReadWrite(g.PathJoin(g.config.Directory, BallastFileName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(file.Preallocate(0, byteCount), file.Close())
}

func (g *Guard) releaseBallast() {
	err := g.FS.Remove(g.PathJoin(g.config.Directory, BallastFileName))
	g.ballastBytes.Store(0)
	if !errors.Is(err, fs.ErrNotExist) {
		g.config.Logger.Warn("the disk is nearly full; removing the ballast file", "error", err)
	}
}
