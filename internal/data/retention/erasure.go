package retention

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/data/retention/retentionpb"
)

const (
	// erasureOverheadBytes is the memory of a pending erasure without its name.
	erasureOverheadBytes = 100
	// On each node, any tenant's pending erasures may take sharedErasureBytes. Above that total, a tenant may have only
	// 1/erasureShareDivisor of what remains of maxErasureBytes, so busy tenants always leave room for others.
	sharedErasureBytes  = 64 << 20
	maxErasureBytes     = 96 << 20
	erasureShareDivisor = 16
	// Commits in progress on several gateways can exceed maxErasureBytes. Up to twice that, every tenant keeps minErasureShareBytes.
	minErasureShareBytes = 64 << 10
)

// CountErasureBytes returns the memory of a pending erasure with name.
func CountErasureBytes(name string) uint64 { return uint64(len(name)) + erasureOverheadBytes }

// CheckErasureMemory returns Overloaded unless the tenant of a RulesRequest, whose answer is table, may add addedBytes.
func CheckErasureMemory(table *retentionpb.Table, addedBytes uint64) error {
	shareBytes := (maxErasureBytes - min(table.ErasureBytes, maxErasureBytes)) / erasureShareDivisor
	if table.ErasureBytes < 2*maxErasureBytes {
		shareBytes = max(shareBytes, minErasureShareBytes)
	}
	if table.ErasureBytes+addedBytes <= sharedErasureBytes || table.TenantErasureBytes+addedBytes <= shareBytes {
		return nil
	}
	return errcode.New(errcode.Overloaded, "the tenant's pending erasures of versions would take %d bytes, and its share is %d; retry in a few minutes", table.TenantErasureBytes+addedBytes, shareBytes)
}

// getTenant returns the first segment of key, which is its S3 bucket.
func getTenant(key string) string {
	tenant, _, _ := strings.Cut(key, "/")
	return tenant
}

// erasureState has the erasure's commit, and the time of the sweep that applies it, or 0.
type erasureState struct {
	commit      Horizon
	sweepTimeMs uint64
}

// erasureSet has the erasures of single writes that a sweep has yet to store in the rows. It is safe for concurrent use.
type erasureSet struct {
	mutex  sync.RWMutex
	states map[keyspace.Erasure]erasureState
	// countByVersion spares most rows the hashing of their key.
	countByVersion map[keyspace.Version]int
	bytesByTenant  map[string]uint64
	memoryBytes    atomic.Uint64
}

// listRanges returns the keys of the erasures that overlap keyRange, or their envelope if they exceed maxErasedRangeCount.
func (s *erasureSet) listRanges(keyRange keyspace.Range) keyspace.RangeSet {
	// The name of an erasure has only the start of a long key.
	const maxTenantBytes = 64
	ranges, envelope := map[keyspace.Range]bool{}, keyspace.Range{Start: keyspace.MaxBound}
	s.mutex.RLock()
	if tenant := getTenant(keyRange.Start); len(tenant) < maxTenantBytes && s.bytesByTenant[tenant] == 0 && keyspace.NewPrefixRange(tenant+"/").Covers(keyRange) {
		s.mutex.RUnlock()
		return nil
	}
	for erasure := range s.states {
		if erased := erasure.GetRange(); erased.Overlaps(keyRange) {
			envelope = keyspace.Range{Start: min(envelope.Start, erased.Start), End: max(envelope.End, erased.End)}
			if len(ranges) <= maxErasedRangeCount {
				ranges[erased] = true
			}
		}
	}
	s.mutex.RUnlock()
	if len(ranges) > maxErasedRangeCount {
		return keyspace.RangeSet{envelope}
	}
	return keyspace.NewRangeSet(slices.Collect(maps.Keys(ranges))...)
}

func (s *erasureSet) addErasure(erasure keyspace.Erasure, commit Horizon) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if _, isPending := s.states[erasure]; isPending {
		return
	}
	if len(s.states) == 0 {
		s.states, s.countByVersion, s.bytesByTenant = map[keyspace.Erasure]erasureState{}, map[keyspace.Version]int{}, map[string]uint64{}
	}
	erasure.Name = strings.Clone(erasure.Name)
	s.states[erasure] = erasureState{commit: commit}
	s.countByVersion[erasure.Version]++
	s.bytesByTenant[getTenant(erasure.Name)] += CountErasureBytes(erasure.Name)
	s.memoryBytes.Add(CountErasureBytes(erasure.Name))
}

func (s *erasureSet) removeErasures(shouldRemove func(keyspace.Erasure, erasureState) bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for erasure, state := range s.states {
		if !shouldRemove(erasure, state) {
			continue
		}
		delete(s.states, erasure)
		if s.countByVersion[erasure.Version]--; s.countByVersion[erasure.Version] == 0 {
			delete(s.countByVersion, erasure.Version)
		}
		tenant := getTenant(erasure.Name)
		if s.bytesByTenant[tenant] -= CountErasureBytes(erasure.Name); s.bytesByTenant[tenant] == 0 {
			delete(s.bytesByTenant, tenant)
		}
		s.memoryBytes.Add(-CountErasureBytes(erasure.Name))
	}
}

func (s *erasureSet) encodeErasures() (messages []*retentionpb.Erasure) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for erasure, state := range s.states {
		messages = append(messages, &retentionpb.Erasure{Name: erasure.Name, Version: erasure.Version, CommitTimeMs: state.commit.TimeMs, CommitVersion: state.commit.Version})
	}
	slices.SortFunc(messages, func(a, b *retentionpb.Erasure) int {
		return cmp.Or(cmp.Compare(a.Version, b.Version), strings.Compare(a.Name, b.Name))
	})
	return messages
}

func (s *erasureSet) replaceErasures(messages []*retentionpb.Erasure) {
	s.removeErasures(func(keyspace.Erasure, erasureState) bool { return true })
	for _, message := range messages {
		s.addErasure(keyspace.Erasure{Name: message.Name, Version: message.Version}, Horizon{Version: message.CommitVersion, TimeMs: message.CommitTimeMs})
	}
}

// beginSweep returns the ranges of the unswept erasures from before timeMs.
func (s *erasureSet) beginSweep(timeMs uint64) (ranges []keyspace.Range) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for erasure, state := range s.states {
		if state.sweepTimeMs == 0 && state.commit.TimeMs < timeMs {
			s.states[erasure] = erasureState{commit: state.commit, sweepTimeMs: timeMs}
			ranges = append(ranges, erasure.GetRange())
		}
	}
	return ranges
}

// finishSweep removes the erasures that the previous sweep has stored. Those of the sweep at timeMs stay,
// because a read or an export may still hold the rows from before it.
func (s *erasureSet) finishSweep(timeMs uint64, unswept keyspace.RangeSet) {
	s.removeErasures(func(erasure keyspace.Erasure, state erasureState) bool {
		if unswept.Overlaps(erasure.GetRange()) {
			s.states[erasure] = erasureState{commit: state.commit}
			return false
		}
		return state.sweepTimeMs != 0 && state.sweepTimeMs < timeMs
	})
}

// findErasure looks up the write of key at version.
func (s *erasureSet) findErasure(key string, version keyspace.Version) (state erasureState, isPending bool) {
	if s.memoryBytes.Load() == 0 {
		return state, false
	}
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if s.countByVersion[version] > 0 {
		state, isPending = s.states[keyspace.NewErasure(key, version)]
	}
	return state, isPending
}

// HasErasureThrough reports whether an erasure with a commit time at or below timeMs is pending.
func (t *Table) HasErasureThrough(timeMs uint64) bool {
	t.erasures.mutex.RLock()
	defer t.erasures.mutex.RUnlock()
	for _, state := range t.erasures.states {
		if state.commit.TimeMs <= timeMs {
			return true
		}
	}
	return false
}

// GetErasureBytes returns the memory of the pending erasures.
func (t *Table) GetErasureBytes() uint64 { return t.erasures.memoryBytes.Load() }

// GetTenantErasureBytes returns the part of GetErasureBytes that belongs to the tenant of prefix.
func (t *Table) GetTenantErasureBytes(prefix string) uint64 {
	t.erasures.mutex.RLock()
	defer t.erasures.mutex.RUnlock()
	return t.erasures.bytesByTenant[getTenant(prefix)]
}
