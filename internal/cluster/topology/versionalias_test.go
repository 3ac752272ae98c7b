package topology

import (
	"testing"

	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
)

func TestVersionAliases(t *testing.T) {
	clusterMap := &topologypb.ClusterMap{VersionGaps: []*topologypb.VersionGap{
		{LastShared: 1, LastAssigned: 1, End: 50}, {LastShared: 0, LastAssigned: 50, End: 100},
		{LastShared: 110, LastAssigned: 113, End: 200},
		// The second of these recoveries covers the first.
		{LastShared: 210, LastAssigned: 212, End: 300}, {LastShared: 210, LastAssigned: 301, End: 400},
	}}
	aliases := map[uint64]uint64{111: 198, 112: 199, 113: 200, 211: 398, 212: 399, 300: 399, 301: 400}
	versions := map[uint64]uint64{198: 111, 199: 112, 398: 211, 399: 212}
	for version := range uint64(410) {
		expectedAlias, hasAlias := aliases[version]
		if !hasAlias {
			expectedAlias = version
		}
		expectedVersion, isAlias := versions[version]
		if !isAlias {
			expectedVersion = version
		}
		if alias, resolved := GetVersionAlias(clusterMap, version), ResolveVersionAlias(clusterMap, version); alias != expectedAlias || resolved != expectedVersion {
			t.Errorf("version %d has alias %d and resolves to %d, expected %d and %d", version, alias, resolved, expectedAlias, expectedVersion)
		}
	}
}

// A cluster of release 0.6.0 can have stored such a gap, after it has named the aliases.
func TestAliasesOutlastTheCorrectionOfAResumptionGap(t *testing.T) {
	refusing := &topologypb.ClusterMap{VersionGaps: []*topologypb.VersionGap{{LastShared: 10, LastAssigned: 13, End: 100}}}
	corrected := &topologypb.ClusterMap{VersionGaps: []*topologypb.VersionGap{{LastShared: 13, LastProven: 10, LastAssigned: 13, End: 100}}}
	for alias, expected := range map[uint64]uint64{GetVersionAlias(refusing, 11): 11, GetVersionAlias(refusing, 12): 12, 97: 97} {
		if version := ResolveVersionAlias(corrected, alias); version != expected {
			t.Errorf("version %d resolves to %d, expected %d", alias, version, expected)
		}
	}
}
