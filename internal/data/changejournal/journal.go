package changejournal

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"runtime"
	"slices"
	"sort"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire/internal/base/heapsize"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/data/shard/versionmap"
	"github.com/palisade-docs/quire/internal/storage/wal"
)

// DefaultMaxBytes is the default bound on a journal's disk space.
const DefaultMaxBytes = 4 << 30

const (
	journalsPerDisk = 8
	// diskBytesPerMemoryByte bounds the filters of the stored blocks, which stay in memory and have 2 to 3% of their size.
	diskBytesPerMemoryByte = 4
)

// ComputeMaxBytes returns Config.MaxBytes for a node with a disk of diskBytes, which is 0 if unknown, and memoryBytes of memory.
func ComputeMaxBytes(diskBytes uint64, memoryBytes int64) int64 {
	return min(int64(diskBytes/journalsPerDisk), max(DefaultMaxBytes, diskBytesPerMemoryByte*memoryBytes))
}

const (
	defaultMemoryBytes = 64 << 20
	maxSegmentBytes    = 64 << 20
	// blockBytes is the size, by GetCommitBytes, at which a block is closed.
	blockBytes = 256 << 10
	// notCovered is the coverage of a key that the journal does not follow.
	notCovered = math.MaxUint64
)

// Config configures a Journal.
type Config struct {
	FS        vfs.FS
	Directory string
	Logger    *slog.Logger
	// MaxBytes bounds the disk space, except for what the store needs. The default is DefaultMaxBytes.
	MaxBytes int64
	// SegmentBytes is the unit in which Trim frees space. The default is an eighth of MaxBytes, and at most maxSegmentBytes.
	SegmentBytes int64
	// MemoryBytes bounds the written commits that stay in memory for readers. The default is at most 64 MiB.
	MemoryBytes int
	// Observed, unless it is nil, is stored with each block, and restored by Open.
	Observed *topology.PositionTracker
	// BundleLogDirectory has the bundle log to which blocks may refer.
	BundleLogDirectory string
	// MinSharingBytes is the size of the commits between two syncs from which they do. The default is defaultMinSharingBytes.
	MinSharingBytes int
}

// storedBlock locates a written block. It may have commits above through, which later blocks repeat.
type storedBlock struct {
	through  keyspace.Version
	position wal.Position
	filter   prefixFilter
}

// commitDetail is what the journal keeps beside a commit in memory, so that it visits its mutations once.
type commitDetail struct {
	byteCount int
	bundle    []byte
	ref       object.BundleRef
}

// Journal is one node's change journal. The caller serializes calls of Append, calls of Flush and
// Sync, and calls of Trim. Restart, ResumeAfter and Close exclude all three groups.
// The other methods are safe at any time.
type Journal struct {
	config   Config
	log      *wal.Log
	encoder  blockEncoder
	notifier notifier
	shared   *sharedSegments
	// These describe the last block that Flush wrote.
	lastWrittenRanges  keyspace.RangeSet
	lastWrittenSegment uint64
	// unsyncedBytes is the size of the commits that Flush has written since the last Sync.
	unsyncedBytes int
	// decodeSlots bounds the processors and the memory of concurrent reads of stored blocks.
	decodeSlots chan struct{}
	// largeBlockSlot admits one of those reads whose block is a large allocation.
	largeBlockSlot chan struct{}

	mutex sync.Mutex
	// The journal has no gap from oldest to through.
	oldest, through keyspace.Version
	// ranges are the keys that the journal follows now.
	ranges keyspace.RangeSet
	// coverage maps a key to the version after which every block includes it.
	coverage versionmap.Map
	// stored lists the written blocks that have commits, in ascending order.
	stored         []storedBlock
	writtenThrough keyspace.Version
	// segmentEnds maps a segment to the end of its last block.
	segmentEnds map[uint64]keyspace.Version
	// The index begins in firstSegment, after olderThrough. hasOlderSegments is set while earlier segments
	// await IndexOlderSegments.
	firstSegment     uint64
	olderThrough     keyspace.Version
	hasOlderSegments bool
	// pending lists the blocks above writtenThrough. Their commits are in recent.
	pending        []Block
	pendingBytes   int
	openBlockBytes int
	// recent holds all commits above recentAfter, which is at or below writtenThrough. Readers keep
	// subslices, so an element is never overwritten.
	recent []object.Commit
	// details has an element for each of recent.
	details     []commitDetail
	recentAfter keyspace.Version
	recentBytes int
	// evictedBytes is the size of the commits that the array under recent may still reference.
	evictedBytes int
	// damageCount is the number of stored blocks that reads have found damaged.
	damageCount int
	// damaged is nil unless a read error has raised oldest.
	damaged       *damagedBlock
	segmentDamage error
	// unreadable is nil, or the last damaged segment if it returned EIO.
	unreadable *unreadableSegment
	// retainedThrough is at or above the commits that damage has hidden. They may become readable again,
	// so only the floor and MaxBytes remove them.
	retainedThrough keyspace.Version
	// evictedThrough is the highest version that Trim has dropped for MaxBytes.
	evictedThrough keyspace.Version
}

// Open opens or creates a journal, and calls replay for each intact block that ends above
// replayAfter, in the order of writing. Successive blocks may overlap or leave gaps. Earlier blocks
// may need IndexOlderSegments.
func Open(config Config, replayAfter keyspace.Version, replay func(Block) error) (*Journal, error) {
	if config.MaxBytes == 0 {
		config.MaxBytes = DefaultMaxBytes
	}
	if config.MemoryBytes == 0 {
		config.MemoryBytes = heapsize.LimitCacheBytes(defaultMemoryBytes)
	}
	config.MinSharingBytes = cmp.Or(config.MinSharingBytes, defaultMinSharingBytes)
	if config.Observed == nil {
		config.Observed = new(topology.PositionTracker)
	}
	j := &Journal{config: config, decodeSlots: make(chan struct{}, max(2, runtime.GOMAXPROCS(0)/4)), largeBlockSlot: make(chan struct{}, 1)}
	j.notifier.signal, j.shared = lifetime.NewSignal(), &sharedSegments{segments: map[uint64]sharedSegment{}}
	j.resetIndex(0)
	var err error
	j.log, err = wal.Open(wal.Options{
		FS: config.FS, Directory: config.Directory, SegmentBytes: int(min(maxSegmentBytes, cmp.Or(config.SegmentBytes, config.MaxBytes/8))), Recycle: true, SkipReplay: true,
	}, nil)
	if err == nil {
		if err = j.replaySegments(replayAfter, replay); err != nil {
			err = errors.Join(err, j.log.Close())
		}
	}
	if err != nil {
		return nil, fmt.Errorf("open change journal %s: %w", config.Directory, err)
	}
	return j, nil
}

// resetIndex forgets all blocks, so that the journal continues after version.
func (j *Journal) resetIndex(version keyspace.Version) {
	j.oldest, j.through, j.writtenThrough, j.recentAfter = version, version, version, version
	j.firstSegment, j.olderThrough = 0, version
	j.ranges, j.coverage = nil, versionmap.New(notCovered)
	j.stored, j.pending, j.recent, j.details = nil, nil, nil, nil
	j.pendingBytes, j.recentBytes = 0, 0
	j.segmentEnds = map[uint64]keyspace.Version{}
}

// SetRanges announces the ranges of the next block, so that they can be read before it arrives.
func (j *Journal) SetRanges(ranges keyspace.RangeSet) {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	j.setRanges(ranges)
}

func (j *Journal) setRanges(ranges keyspace.RangeSet) {
	if ranges.IsEqual(j.ranges) {
		return
	}
	added, removed := ranges.Subtract(j.ranges), j.ranges.Subtract(ranges)
	j.coverage = j.coverage.
		Update(added, func(keyspace.Version) keyspace.Version { return j.through }).
		Update(removed, func(keyspace.Version) keyspace.Version { return notCovered })
	j.ranges = ranges
	j.notifier.announceChange()
}

func (j *Journal) extendCoverage(block Block) {
	j.setRanges(block.Ranges)
	j.through = block.Through
}

func (j *Journal) indexBlock(block Block, position wal.Position, hasCommits bool) {
	if hasCommits {
		j.stored = append(j.stored, storedBlock{through: block.Through, position: position, filter: slices.Clone(block.filter)})
	}
	j.firstSegment = cmp.Or(j.firstSegment, position.Segment)
	j.writtenThrough, j.segmentEnds[position.Segment] = block.Through, block.Through
}

// GetThrough returns the version after which the next block must start.
func (j *Journal) GetThrough() keyspace.Version {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	return j.through
}

// GetStarts maps each key to the version after which the journal has all its commits, or to
// math.MaxUint64 if the journal does not follow it.
func (j *Journal) GetStarts() versionmap.Map {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	return j.coverage.Raise(versionmap.New(j.oldest))
}

// GetStart returns the highest version of GetStarts in ranges.
func (j *Journal) GetStart(ranges keyspace.RangeSet) keyspace.Version {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	return max(j.oldest, j.coverage.GetMaxOfSet(ranges))
}

// ReleaseBuffers frees the memory that Flush reuses. It belongs to the group of Flush.
func (j *Journal) ReleaseBuffers() { j.encoder = blockEncoder{} }

// GetEvictedThrough returns the highest version that Trim has dropped for MaxBytes since Open.
func (j *Journal) GetEvictedThrough() keyspace.Version {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	return j.evictedThrough
}

// GetNextSegmentEnd returns the lowest version above floor through which Trim frees a segment, or else the last version.
func (j *Journal) GetNextSegmentEnd(floor keyspace.Version) keyspace.Version {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	next := j.through
	for _, end := range j.segmentEnds {
		if end > floor {
			next = min(next, end)
		}
	}
	return next
}

// listSegments returns the segments with sizes that include the pinned segments of the bundle log.
func (j *Journal) listSegments() []wal.SegmentInfo {
	return j.shared.addSharedBytes(j.log.ListSegments())
}

// GetDiskBytes returns the size of the written blocks.
func (j *Journal) GetDiskBytes() (byteCount int64) {
	for _, segment := range j.listSegments() {
		byteCount += segment.Bytes
	}
	return byteCount
}

// GetBytesAbove returns the size of the segments that have a block above version.
func (j *Journal) GetBytesAbove(version keyspace.Version) (byteCount int64) {
	segments := j.listSegments()
	j.mutex.Lock()
	defer j.mutex.Unlock()
	for _, segment := range segments {
		if j.segmentEnds[segment.Number] > version {
			byteCount += segment.Bytes
		}
	}
	return byteCount
}

// GetPendingBytes returns the size of the commits that Flush has not written.
func (j *Journal) GetPendingBytes() int {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	return j.pendingBytes
}

// GetDamageCount returns the number of blocks that reads have found damaged. When it rises, the
// store needs a checkpoint, since its recovery may depend on such a block.
func (j *Journal) GetDamageCount() int {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	return j.damageCount
}

// Append adds block, which must start at GetThrough, and retains its commits. It does no I/O.
func (j *Journal) Append(block Block) error {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	if block.After != j.through {
		return fmt.Errorf("journal block starts after version %d, expected %d", block.After, j.through)
	}
	if err := ValidateBlock(block); err != nil {
		return err
	}
	if len(j.pending) == 0 || !block.Ranges.IsEqual(j.pending[len(j.pending)-1].Ranges) {
		j.openBlock(block.After, block.Ranges)
	}
	for index, commit := range block.Commits {
		if j.openBlockBytes >= blockBytes {
			j.pending[len(j.pending)-1].Through = commit.Version - 1
			j.openBlock(commit.Version-1, block.Ranges)
		}
		byteCount := GetCommitBytes(commit)
		j.openBlockBytes += byteCount
		j.pendingBytes += byteCount
		j.recentBytes += byteCount
		if j.details = append(j.details, commitDetail{byteCount: byteCount}); block.Bundles != nil {
			j.details[len(j.details)-1].bundle = block.Bundles[index]
		}
		if block.BundleRefs != nil {
			j.details[len(j.details)-1].ref = block.BundleRefs[index]
		}
	}
	j.pending[len(j.pending)-1].Through = block.Through
	j.recent = append(j.recent, block.Commits...)
	j.extendCoverage(block)
	j.notifier.announceChange()
	return nil
}

func (j *Journal) openBlock(after keyspace.Version, ranges keyspace.RangeSet) {
	j.pending = append(j.pending, Block{After: after, Through: after, Ranges: ranges})
	j.openBlockBytes = 0
}

func (j *Journal) markWritten(block Block, position wal.Position, byteCount int) {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	j.indexBlock(block, position, len(block.Commits) > 0)
	j.pendingBytes -= byteCount
	// Append may have extended the block while it was being written.
	if j.pending[0].After = block.Through; j.pending[0].Through == block.Through {
		j.pending = j.pending[1:]
	} else if len(j.pending) == 1 {
		j.openBlockBytes -= byteCount
	}
	j.evictRecent()
}

// evictRecent drops written commits from memory while they are trimmed or exceed MemoryBytes.
func (j *Journal) evictRecent() {
	for len(j.recent) > 0 && j.recent[0].Version <= j.writtenThrough {
		if j.recentBytes <= j.config.MemoryBytes && j.recent[0].Version > j.oldest {
			break
		}
		byteCount := j.details[0].byteCount
		j.recentBytes -= byteCount
		j.evictedBytes += byteCount
		j.recentAfter, j.recent, j.details = j.recent[0].Version, j.recent[1:], j.details[1:]
	}
	if j.evictedBytes > j.recentBytes/2 {
		j.recent, j.details, j.evictedBytes = append([]object.Commit(nil), j.recent...), append([]commitDetail(nil), j.details...), 0
	}
}

// Err returns the error after which the journal accepts no more writes, or nil.
func (j *Journal) Err() error { return j.log.Err() }

// Trim drops the commits through floor, and the oldest segments while the journal exceeds MaxBytes.
// It removes no segment that has a block above checkpointVersion, and none before IndexOlderSegments.
func (j *Journal) Trim(floor, checkpointVersion keyspace.Version) error {
	j.rereadDamagedBlock()
	segments, totalBytes := j.listSegments(), j.GetDiskBytes()
	j.mutex.Lock()
	if j.hasOlderSegments {
		j.mutex.Unlock()
		return nil
	}
	j.oldest = max(j.oldest, min(floor, j.through))
	if floor < j.retainedThrough && totalBytes <= j.config.MaxBytes {
		j.mutex.Unlock()
		return nil
	}
	j.damaged = nil
	removedCount := 0
	for _, segment := range segments[:len(segments)-1] {
		end := j.segmentEnds[segment.Number]
		if end > checkpointVersion || end > j.oldest && totalBytes <= j.config.MaxBytes {
			break
		}
		if end > j.oldest {
			j.oldest, j.evictedThrough = end, end
		}
		delete(j.segmentEnds, segment.Number)
		totalBytes -= segment.Bytes
		removedCount++
	}
	j.stored = j.stored[j.findStoredAfter(j.oldest):]
	j.evictRecent()
	j.mutex.Unlock()
	if err := j.log.RemoveSegmentsBefore(segments[removedCount].Number); err != nil {
		return err
	}
	return j.shared.unpinUnused(segments[removedCount].Number)
}

// findStoredAfter returns the index of the first stored block that ends above version.
func (j *Journal) findStoredAfter(version keyspace.Version) int {
	return sort.Search(len(j.stored), func(index int) bool { return j.stored[index].through > version })
}

// Restart removes all blocks, so that the next one starts after version. The store must have a
// checkpoint that needs none of them.
func (j *Journal) Restart(version keyspace.Version) error {
	if err := j.ResumeAfter(version); err != nil {
		return err
	}
	return j.log.RemoveSegmentsBefore(math.MaxUint64)
}

// ResumeAfter is Restart that leaves the removal of the blocks to Trim. Until then Open may replay them.
func (j *Journal) ResumeAfter(version keyspace.Version) error {
	j.notifier.mutex.Lock()
	j.notifier.wakeGroupsOutside(nil)
	j.notifier.isActive.Store(false)
	j.mutex.Lock()
	j.resetIndex(version)
	j.hasOlderSegments, j.damaged = false, nil
	if j.segmentDamage != nil {
		j.retainedThrough = max(j.retainedThrough, version)
	}
	j.mutex.Unlock()
	j.notifier.mutex.Unlock()
	if _, err := j.log.Rotate(); err != nil {
		return err
	}
	segments := j.log.ListSegments()
	j.mutex.Lock()
	defer j.mutex.Unlock()
	j.firstSegment = segments[len(segments)-1].Number
	return nil
}

// Close writes and syncs the pending blocks.
func (j *Journal) Close() error { return errors.Join(j.writePending(0), j.log.Close()) }
