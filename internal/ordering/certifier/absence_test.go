package certifier

import (
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"pgregory.net/rapid"

	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/ordering/certifier/certifierpb"
)

func encodeWrites(snapshot uint64, keys ...string) EncodedRecord {
	return AppendRecord(nil, &Record{Snapshot: snapshot, WriteKeys: keys})
}

func TestAbsenceIsConfirmedExactlyIfNoSelectedKeyWasWritten(t *testing.T) {
	keys := []string{"a/1", "a/2", "a/b/1", "c"}
	rapid.Check(t, func(t *rapid.T) {
		voter := openTestVoter(t, vfs.NewMem(), nil)
		defer func() { requireNoError(t, voter.Close()) }()
		lastVersions := map[string]uint64{}
		for _, key := range rapid.SliceOfN(rapid.SampledFrom(keys), 0, 6).Draw(t, "writes") {
			voter.commitWrite(key)
			lastVersions[key] = voter.GetVersion()
		}
		version, keyMask := rapid.Uint64Range(1, voter.GetVersion()).Draw(t, "version"), rapid.Uint64Range(1, 15).Draw(t, "mask")
		isExpected := !slices.ContainsFunc(keys, func(key string) bool { return keyMask>>slices.Index(keys, key)&1 != 0 && lastVersions[key] > version })
		requireEqual(t, "IsUnwrittenSince", voter.IsUnwrittenSince(encodeWrites(voter.GetVersion(), keys...), keyMask, version), isExpected)
	})
}

func TestAbsenceIsNotConfirmedWithoutEvidence(t *testing.T) {
	const gapEnd = 1 << 40
	// Each case returns the snapshot, the key mask and the version of a check, after "a/key" was written at version 2.
	for name, prepare := range map[string]func(*testVoter) (snapshot, keyMask, version uint64){
		"unapplied snapshot": func(v *testVoter) (uint64, uint64, uint64) { return v.GetVersion() + 1, 1, v.GetVersion() },
		"missing key":        func(v *testVoter) (uint64, uint64, uint64) { return v.GetVersion(), 2, v.GetVersion() },
		"trimmed history": func(v *testVoter) (uint64, uint64, uint64) {
			v.advanceSeconds(60)
			v.commitWrite("other")
			v.advanceSeconds(60)
			return v.GetVersion(), 1, 1
		},
		"foreign version": func(v *testVoter) (uint64, uint64, uint64) {
			next := v.GetMap().CloneVT()
			next.Epoch, next.VersionGaps = next.Epoch+1, []*topologypb.VersionGap{{Id: 1, LastShared: 2, LastAssigned: 2, End: gapEnd}}
			// The listener of the harness expects no gap.
			v.Machine.config.Listener = nil
			requireNoError(t, v.applyCommand(&certifierpb.SetMap{Map: next}))
			v.commitWrite("other")
			// A replica of the dropped history has deleted the key at version 3.
			return v.GetVersion(), 1, 3
		},
	} {
		voter := newTestVoter(t, nil)
		voter.commitWrite("a/key")
		snapshot, keyMask, version := prepare(voter)
		requireEqual(t, fmt.Sprintf("IsUnwrittenSince for the case %q", name), voter.IsUnwrittenSince(encodeWrites(snapshot, "a/key"), keyMask, version), false)
	}
}
