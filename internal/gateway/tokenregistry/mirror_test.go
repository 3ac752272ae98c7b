package tokenregistry

import (
	"log/slog"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/gateway/tokenregistry/tokenregistrypb"
	"github.com/palisade-docs/quire/internal/rpc/auth"
)

func TestRevocationLogSurvivesAPowerCut(t *testing.T) {
	fileSystem := vfs.NewCrashableMem()
	var expected []string
	for _, count := range []int{1, segmentRevocationCount - 1, segmentRevocationCount + 5, 1, 0} {
		revocations := OpenRevocationLog(fileSystem, "/revocations", slog.Default())
		if actual := revocations.ListRevocations(); !slices.Equal(actual, expected) {
			t.Fatalf("the log has %d revocations, expected %d", len(actual), len(expected))
		}
		for range count {
			expected = append(expected, auth.GenerateAccessKeyID())
		}
		for _, accessKeyID := range expected {
			revocations.addRevocation(accessKeyID)
		}
		if err := revocations.flushSegments(); err != nil {
			t.Fatal(err)
		}
		fileSystem = fileSystem.CrashClone(vfs.CrashCloneCfg{})
	}
}

func TestResetEndsOnlyTheTokensThatTheLeaderLacks(t *testing.T) {
	var copied mirror
	tokens := []*topologypb.AccessToken{{AccessKeyId: "kept"}, {AccessKeyId: "dropped"}}
	copied.applyPage(&tokenregistrypb.FetchResponse{Next: &tokenregistrypb.FetchRequest{}, Tokens: tokens}, nil)
	kept, dropped := copied.getEntry("kept"), copied.getEntry("dropped")
	copied.applyPage(&tokenregistrypb.FetchResponse{Next: &tokenregistrypb.FetchRequest{}, Tokens: tokens[:1], IsReset: true}, nil)
	if kept.validity.Err() != nil || dropped.validity.Err() == nil || copied.getEntry("kept") != kept || copied.getEntry("dropped") != nil {
		t.Errorf("the validities ended with %v and %v, expected the removal of only the second token", kept.validity.Err(), dropped.validity.Err())
	}
}
