package disk

import (
	"errors"
	"os"
	"runtime"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Another program that fills the disk also takes the space that the node releases. Most of the ballast
// is therefore released only as writes fail for lack of it.

const (
	// BallastFileName is the file in the data directory that holds space for deletes, in case
	// another program fills the disk. Its content has no meaning.
	BallastFileName = "ballast"
	// The ballast starts at minBallastBytes, and has its full size once the process has written
	// fullBallastWriteBytes. A node that stores little then takes little space.
	minBallastBytes       = 8 << 20
	fullBallastWriteBytes = 256 << 20
	// minBallastStepBytes is released when a write first fails. Each further failure doubles that.
	minBallastStepBytes = 4 << 10
)

func (g *Guard) getBallastPath() string { return g.PathJoin(g.config.Directory, BallastFileName) }

func (g *Guard) measureBallast() int64 { return g.measureFile(g.getBallastPath()) }

func (g *Guard) measureFile(path string) int64 {
	info, err := g.Stat(path)
	if err != nil {
		return 0
	}
	return info.Size()
}

// measureSettledBallast waits for a resize in progress, which may remove the file before it allocates the new size.
func (g *Guard) measureSettledBallast() int64 {
	g.ballastLock <- struct{}{}
	defer func() { <-g.ballastLock }()
	return g.measureBallast()
}

// adjustBallast releases a quarter of the ballast when the disk becomes nearly full, for the file systems that need
// space in a sync. It restores the ballast once there is room. Only pollUsage calls it.
func (g *Guard) adjustBallast(usage vfs.DiskUsage) {
	maxBytes := getMaxBallastBytes(usage)
	targetBytes := int64(maxBytes)
	if g.writtenBytes.Load() < fullBallastWriteBytes {
		targetBytes = min(targetBytes, minBallastBytes)
	}
	switch {
	case usage.AvailBytes < maxBytes/2 && !g.isBallastReduced:
		g.isBallastReduced = true
		// An earlier process may have released that quarter already.
		currentBytes, fullBytes := g.measureSettledBallast(), int64(maxBytes)
		if currentBytes <= minBallastBytes {
			fullBytes = min(fullBytes, minBallastBytes)
		}
		if excessBytes := max(currentBytes-fullBytes*3/4, 0); excessBytes > 0 || currentBytes == 0 {
			g.shrinkBallast(excessBytes)
		}
	case usage.AvailBytes >= 2*maxBytes && g.ballastBytes.Load() < targetBytes:
		// A file system that cannot preallocate runs without a ballast, and is not asked again.
		g.ballastBytes.Store(targetBytes)
		g.isBallastReduced = false
		g.ballastLock <- struct{}{}
		defer func() { <-g.ballastLock }()
		if err := g.resizeBallast(g.getBallastPath(), max(targetBytes, g.measureBallast())); err != nil {
			g.config.Logger.Warn("allocating the ballast file failed", "bytes", targetBytes, "error", err)
		}
	}
}

// resizeBallast makes byteCount both the size and the allocation of the file. The caller holds ballastLock.
func (g *Guard) resizeBallast(path string, byteCount int64) error {
	currentBytes := g.measureFile(path)
	file, err := g.FS.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	// vfs preallocates only on Linux, where that leaves the size unchanged, and it cannot truncate.
	isLinuxFile := runtime.GOOS == "linux" && file.Fd() != vfs.InvalidFd
	if byteCount >= currentBytes {
		err = RetryInterrupted(func() error { return file.Preallocate(0, byteCount) })
	}
	switch err = errors.Join(err, file.Close()); {
	case err != nil:
		return err
	case isLinuxFile:
		return os.Truncate(path, byteCount)
	case byteCount < currentBytes:
		if err := g.FS.Remove(path); err != nil {
			return err
		}
		return g.resizeBallast(path, byteCount)
	}
	return nil
}

// shrinkBallast frees up to byteCount bytes, and reports whether there was a ballast.
func (g *Guard) shrinkBallast(byteCount int64) bool {
	g.ballastLock <- struct{}{}
	defer func() { <-g.ballastLock }()
	g.ballastBytes.Store(0)
	return g.shrinkFile(g.getBallastPath(), byteCount)
}

// shrinkFile removes a file of size 0, in which releases through 0.3.0 have their whole allocation. The caller holds ballastLock.
func (g *Guard) shrinkFile(path string, byteCount int64) (isShrunk bool) {
	info, err := g.Stat(path)
	if err != nil {
		return false
	}
	remainingBytes := info.Size() - byteCount
	if remainingBytes > 0 && g.resizeBallast(path, remainingBytes) == nil {
		return true
	}
	if isShrunk = g.FS.Remove(path) == nil; isShrunk {
		g.config.Logger.Warn("the disk is full, and the ballast file is used up", "path", path)
	}
	return isShrunk
}
