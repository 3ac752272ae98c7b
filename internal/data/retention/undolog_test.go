package retention

import (
	"cmp"
	"math/rand/v2"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/data/retention/retentionpb"
)

func TestRewindUndoesOnlyLaterErasures(t *testing.T) {
	const erasedVersion, erasureVersion = 5, 20
	for version, isErased := range map[keyspace.Version]bool{erasureVersion - 1: false, erasureVersion: true} {
		var table Table
		table.erasures.addErasure(keyspace.NewErasure("key", erasedVersion), Horizon{Version: erasureVersion})
		replacement := row{version: 10, flags: flagPrevious, previous: object.Entry{Version: erasedVersion, Descriptor: encodeVersionDescriptor(erasedVersion)}}
		rows := []object.Entry{{Key: "key", Version: replacement.version, Descriptor: replacement.appendValue(nil)}}
		// An export stores the pending erasure in the row.
		if changedRows, err := table.ApplyErasures(rows, ErasureOptions{StoresVersions: true}); err != nil || len(changedRows) != 1 {
			t.Fatalf("ApplyErasures changed %d rows with error %v, expected 1", len(changedRows), err)
		}
		table.RewindToVersion(version)
		if _, isPending := table.erasures.findErasure("key", erasedVersion); isPending != isErased {
			t.Errorf("after a rewind to version %d the erasure is pending: %t, expected %t", version, isPending, isErased)
		}
		err := UndoRowErasures(rows, version)
		stored, decodeErr := decodeRow(rows[0])
		if err != nil || decodeErr != nil || (stored.checkNotErased("key") != nil) != isErased {
			t.Errorf("a rewind to version %d leaves %+v (errors %v and %v), expected isErased=%t", version, stored, err, decodeErr, isErased)
		}
	}
}

func TestRewindRestoresEachEarlierTable(t *testing.T) {
	const commitCount = 400
	random := rand.New(rand.NewPCG(1, 2))
	var table Table
	table.EnableUndoLog()
	encodeWithoutLog := func(source *Table) *retentionpb.Table {
		encoded := cmp.Or(source.Encode(), new(retentionpb.Table)).CloneVT()
		encoded.UndoLog = nil
		return encoded
	}
	expected := []*retentionpb.Table{encodeWithoutLog(&table)}
	for version := keyspace.Version(1); version <= commitCount; version++ {
		key := []string{keyspace.PurgePrefix, keyspace.RetentionRulePrefix, keyspace.VersioningRulePrefix}[random.IntN(3)] + []string{"a/", "a/b/", "c/"}[random.IntN(3)]
		mutation := object.Mutation{Key: key}
		if random.IntN(10) > 0 {
			mutation.Descriptor = (&object.Descriptor{Metadata: FormatRuleMetadata(1 + random.Uint64N(1000))}).Append(nil)
		}
		table.ApplyCommits([]object.Commit{{Version: version, TimeMs: 1000 + version, Mutations: []object.Mutation{mutation}}})
		expected = append(expected, encodeWithoutLog(&table))
	}
	if byteCount := table.Encode().SizeVT(); byteCount > 120*commitCount {
		t.Errorf("the table has %d bytes after %d commits, expected at most 120 for each", byteCount, commitCount)
	}
	for version := range keyspace.Version(commitCount) {
		var rewound Table
		rewound.ReplaceRules(table.Encode())
		if rewound.RewindToVersion(version); !proto.Equal(encodeWithoutLog(&rewound), expected[version]) {
			t.Fatalf("the table at version %d is %v, expected %v", version, encodeWithoutLog(&rewound), expected[version])
		}
	}
	if table.TrimUndoLog(commitCount); len(table.Encode().UndoLog) > 0 {
		t.Errorf("the trimmed log has %d records, expected none", len(table.Encode().UndoLog))
	}
}

// A pin on another range keeps the undo record after the sweep has forgotten the only rule.
func TestEncodeKeepsTheUndoLogOfAnEmptyTable(t *testing.T) {
	var table, decoded Table
	table.EnableUndoLog()
	key := keyspace.RetentionRulePrefix + "a/"
	table.ApplyCommits([]object.Commit{
		{Version: 2, TimeMs: 1000, Mutations: []object.Mutation{{Key: key, Descriptor: (&object.Descriptor{Metadata: FormatRuleMetadata(5000)}).Append(nil)}}},
		{Version: 3, TimeMs: 2000, Mutations: []object.Mutation{{Key: key}}},
	})
	table.BeginSweep(3000)
	if table.FinishSweep(3000, nil, latestSnapshot); table.HasRules() {
		t.Fatal("FinishSweep kept the removed rule")
	}
	decoded.ReplaceRules(table.Encode())
	decoded.RewindToVersion(2)
	if rules := decoded.Encode().GetRules(); len(rules) != 1 || rules[0].DurationMs != 5000 {
		t.Errorf("the rules at version 2 are %v, expected one with DurationMs 5000", rules)
	}
	if table.TrimUndoLog(3); table.Encode() != nil {
		t.Errorf("the trimmed table encodes as %v, expected nil", table.Encode())
	}
}
