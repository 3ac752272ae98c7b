package gateway

import (
	"strings"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/ordering/certifier"
	"github.com/palisade-docs/quire/internal/ordering/sequencer/sequencerpb"
)

// maxLocalWideningCount is the number of widenings before one may cover all top-level prefixes, and so delay every tenant.
const maxLocalWideningCount = 3

// widenLease returns the ranges that the next attempt needs besides those of the one that lost under held, and the
// next WideningCount. A conflict outside held shows that the reads depend on data that others change, as the witness
// of a child prefix or the target of a pointer does. The next attempt would then read yet another key.
func widenLease(held *sequencerpb.LeaseRequest, outcome *certifier.Outcome, tokenPrefix string) (keyspace.RangeSet, uint32) {
	protected, conflict := topology.DecodeRangeSet(held.Protected), outcome.ConflictRange
	if outcome.ConflictKey != "" {
		conflict = newKeyRange(outcome.ConflictKey)
	}
	switch {
	case !conflict.IsEmpty() && !keyspace.IsHidden(conflict.Start) && !protected.Covers(conflict):
		prefix := selectWidenedPrefix(protected, conflict.Start, held.WideningCount >= maxLocalWideningCount)
		if !strings.HasPrefix(prefix, tokenPrefix) {
			prefix = tokenPrefix
		}
		return protected.Union(keyspace.RangeSet{keyspace.NewPrefixRange(prefix)}), held.WideningCount + 1
	case held.WideningCount > 0:
		return protected, held.WideningCount
	}
	return nil, 0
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
