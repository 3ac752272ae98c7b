// Package recency tells a gateway when each folder was last written.
//
// A replica answers at a version only once it knows that it has missed no commit up to it. In a
// large cluster the newest version almost never concerns that replica, so it would ask a voter before
// each read. But a folder that no commit in (b, V] has written looks the same at b as at V, and the
// replica is usually complete through b already.
//
// The leader attaches to each version that it reports a summary: for each log entry, hashes of the
// folders above its write keys. Folders that share a hash bucket only make a version newer than it
// need be, which is always correct.
package recency

import (
	"encoding/binary"
	"slices"
	"sync"
	"time"
	"unsafe"

	"github.com/dchest/siphash"

	"github.com/palisade-docs/quire/internal/base/codec"
	"github.com/palisade-docs/quire/internal/base/keyspace"
)

// The bucket count and the hash are part of the wire format. At 25,000 commits/s other folders write
// a bucket about every 10 s, which bounds the life of a cached read.
const bucketCount = 1 << 20

const (
	// settleDuration exceeds the interval of an idle replica's feed poll, so every healthy replica is
	// complete through a version of this age, and nothing is gained by reading at an older one.
	settleDuration = 1200 * time.Millisecond
	// currentDuration is how long after a summary few folders have been written again.
	currentDuration = 50 * time.Millisecond
)

// Seed keys the hash of folders. It is unknown to clients, who could otherwise choose a folder that shares the bucket
// of another tenant's, and observe that tenant's writes.
type Seed uint64

func (s Seed) findBucket(folder string) uint32 {
	return uint32(siphash.Hash(uint64(s), 0, unsafe.Slice(unsafe.StringData(folder), len(folder))) % bucketCount)
}

// Summary describes the commits in (After, Through]. After equals Through if the leader sent no entries.
type Summary struct {
	After, Through keyspace.Version
	// LastGapEnd is Watermarks.LastGapEnd. A lower version may belong to another history, so it is equivalent to no later one.
	LastGapEnd keyspace.Version
	Seed       Seed
	// Entries is a concatenation of results of Seed.SummarizeEntry.
	Entries []byte
}

// SummarizeEntry encodes a log entry whose last commit is version. keys has at least one write key
// of each folder that the entry writes.
func (s Seed) SummarizeEntry(version keyspace.Version, keys []string) []byte {
	buckets := make([]uint32, 0, 4*len(keys))
	previousKey := ""
	for _, key := range keys {
		for index := keyspace.GetCommonPrefixLength(previousKey, key); index < len(key); index++ {
			if key[index] == keyspace.Delimiter {
				buckets = append(buckets, s.findBucket(key[:index+1]))
			}
		}
		previousKey = key
	}
	slices.Sort(buckets)
	buckets = slices.Compact(buckets)
	summary := binary.AppendUvarint(binary.AppendUvarint(make([]byte, 0, 16+2*len(buckets)), version), uint64(len(buckets)))
	var previous uint32
	for _, bucket := range buckets {
		summary, previous = binary.AppendUvarint(summary, uint64(bucket-previous)), bucket
	}
	return summary
}

// Table is one gateway's view of the recent writes. The zero value knows of none.
type Table struct {
	mutex sync.RWMutex
	// No commit in (max(base, versions[bucket]), through] wrote under a folder of that bucket.
	versions      []keyspace.Version
	base, through keyspace.Version
	seed          Seed
	updatedAt     time.Time
	// settling becomes settled once it is settleDuration old.
	settling, settled keyspace.Version
	settlingSince     time.Time
}

// GetThrough returns the version after which the next summary must begin, and whether it is so recent
// that a read at it will probably equal a read at a fresh snapshot.
func (t *Table) GetThrough() (through keyspace.Version, isCurrent bool) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.through, time.Since(t.updatedAt) < currentDuration
}

// ApplySummary records summary. Summaries may overlap and arrive in any order.
func (t *Table) ApplySummary(summary Summary) {
	now, through := time.Now(), summary.Through
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if through < t.through {
		return
	}
	if summary.After > t.through || summary.Seed != t.seed {
		t.base, t.seed = summary.After, summary.Seed
	}
	t.base = max(t.base, min(summary.LastGapEnd, through))
	if t.versions == nil && len(summary.Entries) > 0 {
		t.versions = make([]keyspace.Version, bucketCount)
	}
	reader := codec.NewReader(summary.Entries)
	var buffer [128]uint32
	for len(reader.GetRemaining()) > 0 {
		version, bucket := reader.ReadUvarint(), uint64(0)
		for remainingCount := reader.ReadCount(); remainingCount > 0; remainingCount -= len(buffer) {
			buckets := buffer[:min(remainingCount, len(buffer))]
			for index := range buckets {
				bucket = (bucket + reader.ReadUvarint()) % bucketCount
				buckets[index] = uint32(bucket)
			}
			// Without the branches of decoding between them, the cache misses overlap.
			for _, decoded := range buckets {
				t.versions[decoded] = max(t.versions[decoded], version)
			}
		}
	}
	if reader.Err() != nil {
		t.base = through
	}
	t.through, t.updatedAt = through, now
	if now.Sub(t.settlingSince) >= settleDuration {
		t.settled, t.settling, t.settlingSince = t.settling, through, now
	}
}

// FindEquivalentVersion returns a version, at most snapshot, from which through snapshot nothing
// changed in the folder of any of keys or below it. A key may also be the prefix of a listing.
// It goes back no further than a replica could need.
func (t *Table) FindEquivalentVersion(snapshot keyspace.Version, keys ...string) keyspace.Version {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.findVersionFrom(max(t.base, t.settled), snapshot, keys)
}

// FindOldestEquivalentVersion is FindEquivalentVersion as far back as the table knows.
func (t *Table) FindOldestEquivalentVersion(snapshot keyspace.Version, keys ...string) keyspace.Version {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.findVersionFrom(t.base, snapshot, keys)
}

// findVersionFrom requires t.mutex, and a floor at or above t.base.
func (t *Table) findVersionFrom(floor, snapshot keyspace.Version, keys []string) keyspace.Version {
	if snapshot > t.through {
		return snapshot
	}
	version, previousFolder := max(floor, keyspace.InitialVersion), ""
	for _, key := range keys {
		folder := keyspace.GetFolder(key)
		if folder == "" {
			return snapshot
		}
		if folder != previousFolder && t.versions != nil {
			version = max(version, t.versions[t.seed.findBucket(folder)])
		}
		previousFolder = folder
	}
	return min(version, snapshot)
}
