package gateway

import (
	"strings"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/ordering/certifier"
	"github.com/palisade-docs/quire/internal/ordering/sequencer/sequencerpb"
)

const (
	// A lease widens after maxExactMissCount conflicts outside it. Wide leases run one at a time, so a transaction
	// that only loses by chance, as one that selects random keys does, must rarely get one.
	maxExactMissCount = 14
	// After maxLocalMissCount it may cover all top-level prefixes, and so delay every tenant.
	maxLocalMissCount = 2 * maxExactMissCount
)

// widenLease returns the ranges that the next attempt needs besides those of the one that lost under held, and the
// next MissCount. Repeated conflicts outside held show that the reads depend on data that others change, as the witness
// of a child prefix or the target of a pointer does. The next attempt would then read yet another key.
func widenLease(held *sequencerpb.LeaseRequest, outcome *certifier.Outcome, tokenPrefix string) (keyspace.RangeSet, uint32) {
	protected, conflict := topology.DecodeRangeSet(held.Protected), outcome.ConflictRange
	if outcome.ConflictKey != "" {
		conflict = newKeyRange(outcome.ConflictKey)
	}
	missCount := held.MissCount
	isMiss := !conflict.IsEmpty() && !keyspace.IsHidden(conflict.Start) && !protected.Covers(conflict)
	if isMiss {
		missCount++
	}
	switch {
	case missCount <= maxExactMissCount:
		return nil, missCount
	case !isMiss:
		return protected, missCount
	}
	prefix := selectWidenedPrefix(protected, conflict.Start, missCount > maxLocalMissCount)
	if !strings.HasPrefix(prefix, tokenPrefix) {
		prefix = tokenPrefix
	}
	return protected.Union(keyspace.RangeSet{keyspace.NewPrefixRange(prefix)}), missCount
}

// selectWidenedPrefix returns the deepest folder of key that overlaps protected. If only the root does, it returns
// the root with allowsRoot, and otherwise the top-level folder of key, or key itself.
func selectWidenedPrefix(protected keyspace.RangeSet, key string, allowsRoot bool) string {
	prefix := key
	for folder := keyspace.GetFolder(key); folder != ""; folder = keyspace.GetFolder(folder[:len(folder)-1]) {
		if prefix = folder; protected.Overlaps(keyspace.NewPrefixRange(folder)) {
			return folder
		}
	}
	if allowsRoot {
		return ""
	}
	return prefix
}
