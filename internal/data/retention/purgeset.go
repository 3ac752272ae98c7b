package retention

import (
	"math"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/data/retention/retentionpb"
)

// ListPurges returns the purges that request selects, each with only its last commit through request.Through.
func (t *Table) ListPurges(request *retentionpb.RulesRequest) (purges []*retentionpb.Rule) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	for purge := range t.purges.matchRange(keyspace.NewPrefixRange(request.Prefix)) {
		if len(purges) == int(request.Limit) {
			break
		}
		last := purge.findPurgeBefore(math.MaxUint64, request.Through)
		if purge.prefix >= request.Start && last.Version > request.Purges.After && last.TimeMs >= request.Purges.MinTimeMs {
			purges = append(purges, &retentionpb.Rule{Prefix: purge.prefix, OldestVersion: last.Version})
		}
	}
	return purges
}

// HasPurges reports whether FinishSweep has yet to forget a purge.
func (t *Table) HasPurges() bool {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return len(t.purges) > 0
}

// PurgeSet is the result of ListPurges, for answers that take names from elsewhere than the rows. The zero value is empty.
type PurgeSet struct{ purges ruleList }

// AddPage takes the next result of ListPurges.
func (s *PurgeSet) AddPage(page []*retentionpb.Rule) {
	s.purges = append(s.purges, decodeRules(page)...)
}

// CheckWrite returns an error with code if a purge covers the write of key at version. No purge covers a hidden key.
func (s *PurgeSet) CheckWrite(code errcode.Code, key string, version keyspace.Version) error {
	for purge := range s.purges.matchKey(key) {
		if version <= purge.oldest.Version && !keyspace.IsHidden(key) {
			err := errcode.New(code, "version %d precedes the purge of prefix %q at version %d", version, purge.prefix, purge.oldest.Version)
			err.OldestVersion = purge.oldest.Version
			return err
		}
	}
	return nil
}

// ContainsName reports whether name is under the prefix of a purge.
func (s *PurgeSet) ContainsName(name string) bool {
	for range s.purges.matchKey(name) {
		return true
	}
	return false
}
