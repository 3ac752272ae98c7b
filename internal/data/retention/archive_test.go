package retention

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
)

func (m *model) applyMutations(mutations ...object.Mutation) {
	m.version++
	commits := []object.Commit{{Version: m.version, TimeMs: m.version, Mutations: mutations}}
	m.table.ApplyCommits(commits)
	m.requireNoError(m.store.Apply(commits))
}

func newRuleMutation(prefix string, durationMs uint64) object.Mutation {
	return object.Mutation{Key: keyspace.RetentionRulePrefix + prefix, Descriptor: (&object.Descriptor{Metadata: FormatRuleMetadata(durationMs)}).Append(nil)}
}

func TestExportClaimsNoHistoryOfARetentionThatWasRemovedBetweenItsPages(t *testing.T) {
	m := newModel(t, 1)
	m.openStore(vfs.NewMem(), nil)
	defer m.store.Close()
	m.applyMutations(newRuleMutation("t/", 1000))
	for range 2 {
		m.applyMutations(object.Mutation{Key: "t/a", Descriptor: encodeVersionDescriptor(1)}, object.Mutation{Key: "t/z", Descriptor: encodeVersionDescriptor(1)})
	}
	var merged Table
	through := m.version
	for _, keyRange := range []keyspace.Range{{Start: "t/", End: "t/m"}, {Start: "t/m", End: "t0"}} {
		page, err := Reader{Store: m.store, Rows: m.store.GetRows(), Table: &m.table, AppliedVersion: m.version, NowMs: m.version}.exportArchive(keyRange, 0, through)
		m.requireNoError(err)
		merged.MergeHorizons(page.Archive)
		m.applyMutations(newRuleMutation("t/", 0))
	}
	if covered, err := merged.findCoverage(keyspace.NewPrefixRange("t/"), m.version); err == nil && covered.Version < through {
		t.Fatalf("the export claims the history from version %d, and lacks that of t/z through %d", covered.Version, through)
	}
}
