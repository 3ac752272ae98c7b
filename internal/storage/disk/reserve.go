package disk

import (
	"errors"
	"strings"
	"sync/atomic"

	"github.com/palisade-docs/quire/internal/storage/durable"
)

// reserveBytes covers many starts, each of which takes a few blocks.
const reserveBytes = 512 << 10

// Reserve is a second ballast file, which only the start of one component may use. A node that runs on a full disk uses up
// the first. A nil Reserve holds no space.
type Reserve struct {
	guard             *Guard
	directory         string
	isSealed, isWhole atomic.Bool
}

// OpenReserve lets the writes whose paths begin with directory use the ballast file there, until Seal. It replaces the
// previous Reserve. A nil Guard is allowed.
func (g *Guard) OpenReserve(directory string) *Reserve {
	if g == nil {
		return nil
	}
	reserve := &Reserve{guard: g, directory: directory}
	g.reserve.Store(reserve)
	return reserve
}

// Seal keeps the remaining space for the next start. It does not block.
func (r *Reserve) Seal() {
	if r != nil {
		r.isSealed.Store(true)
	}
}

func (r *Reserve) getPath() string { return r.guard.PathJoin(r.directory, BallastFileName) }

// Replenish allocates the file if the disk has room, and does nothing while it is whole. The directory must exist.
func (r *Reserve) Replenish() error {
	if r == nil {
		return nil
	}
	g := r.guard
	if usage := g.GetUsage(); usage.TotalBytes == 0 || GetSpaceLevel(usage) != SpaceAvailable || r.isWhole.Swap(true) {
		return nil
	}
	g.ballastLock <- struct{}{}
	defer func() { <-g.ballastLock }()
	if g.measureFile(r.getPath()) >= reserveBytes {
		return nil
	}
	if err := g.resizeBallast(r.getPath(), reserveBytes); err != nil {
		return err
	}
	file, err := g.FS.Open(r.getPath())
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close(), durable.SyncDirectory(g.FS, r.directory))
}

// releaseSpace frees up to byteCount bytes for a write of the file name, and reports whether it did.
func (r *Reserve) releaseSpace(name string, byteCount int64) bool {
	if r == nil || r.isSealed.Load() || !strings.HasPrefix(name, r.directory) {
		return false
	}
	r.guard.ballastLock <- struct{}{}
	defer func() { <-r.guard.ballastLock }()
	r.isWhole.Store(false)
	return r.guard.shrinkFile(r.getPath(), byteCount)
}
