package topology

import (
	"testing"

	"pgregory.net/rapid"

	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
)

func TestWidestGapsKeepVersionsExactInJavaScript(t *testing.T) {
	version := uint64(1)
	for gapCount := range 500 {
		end := ChooseGapEnd(version, (maxExactVersion-version)/gapWidthDivisor-1)
		if end <= version || end > maxExactVersion || gapCount < 250 && (end-version < minGapWidth || end > MaxGapBase) {
			t.Fatalf("gap %d leads from version %d to %d", gapCount, version, end)
		}
		version = end
	}
}

func TestSubtractCommitsMatchesAListOfCommits(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		clusterMap, version, commitVersions := &topologypb.ClusterMap{}, uint64(1), []uint64{0, 1}
		for _, isGap := range rapid.SliceOf(rapid.Bool()).Draw(t, "steps") {
			if isGap {
				clusterMap.VersionGaps = append(clusterMap.VersionGaps, &topologypb.VersionGap{LastAssigned: version, End: version + 5})
				version += 5
			} else {
				version++
				commitVersions = append(commitVersions, version)
			}
		}
		commitCount := rapid.IntRange(0, len(commitVersions)+1).Draw(t, "commit_count")
		expected := commitVersions[max(0, len(commitVersions)-1-commitCount)]
		if actual := SubtractCommits(clusterMap, version, uint64(commitCount)); actual != expected {
			t.Fatalf("got version %d, expected %d", actual, expected)
		}
	})
}
