package membership

import (
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire/internal/base/release"
	"github.com/palisade-docs/quire/internal/cluster/membership/membershippb"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/rpc/transport"
	"github.com/palisade-docs/quire/internal/storage/durable"
)

// previousDirectoryFormatVersion is that of the builds that cannot decode a record with several lease epochs.
const previousDirectoryFormatVersion = 4

func TestDivergedFileOfAnEarlierFormatKeepsItsReason(t *testing.T) {
	config := Config{FS: vfs.NewMem(), Directory: "/"}
	if err := durable.WriteFile(config.FS, "/"+divergedFileName, oldestDirectoryFormatVersion, []byte("reason")); err != nil {
		t.Fatal(err)
	}
	if err := checkNotDiverged(config); fmt.Sprint(err) != "reason" {
		t.Errorf("checkNotDiverged returned %v, expected the stored reason", err)
	}
}

func TestOpenMakesEarlierReleasesRefuseTheDirectory(t *testing.T) {
	fs, logger := vfs.NewCrashableMem(), slog.New(slog.DiscardHandler)
	payload, err := (&membershippb.Identity{NodeId: 7}).MarshalVT()
	err = errors.Join(err, durable.MakeDirectory(fs, "/data"))
	for _, name := range identityFileNames {
		err = errors.Join(err, durable.WriteFile(fs, "/data/"+name, oldestDirectoryFormatVersion, payload))
	}
	config := Config{FS: fs, Directory: "/data", Server: transport.NewServer(logger), Logger: logger}
	member, openErr := Open(config)
	if err := errors.Join(err, openErr); err != nil || member.getIdentity().NodeId != 7 {
		t.Fatalf("Open returned error %v, expected node 7", err)
	}
	for _, name := range identityFileNames {
		if _, err := durable.ReadFile(fs.CrashClone(vfs.CrashCloneCfg{}), "/data/"+name, previousDirectoryFormatVersion); !errors.Is(err, durable.ErrNewerFormat) {
			t.Errorf("an earlier release reads %s with error %v, expected ErrNewerFormat", name, err)
		}
	}

	if err := durable.WriteFile(fs, "/data/"+identityFileNames[0], uint32(release.GetSupport().Max)+1, payload); err != nil {
		t.Fatal(err)
	}
	if _, err := Open(config); err == nil || !strings.Contains(err.Error(), "requires cluster version") {
		t.Errorf("Open of a later release's directory returned error %v, expected a refusal", err)
	}
}

func TestOpenRefusesChangedPlacementFlags(t *testing.T) {
	fs, logger := vfs.NewMem(), slog.New(slog.DiscardHandler)
	stored := &topologypb.Node{Id: 7, Address: "a:1", Host: "host", Zone: "zone", DeclaredRole: "voter"}
	identity := &membershippb.Identity{NodeId: 7, Map: &topologypb.ClusterMap{Nodes: []*topologypb.Node{stored}}}
	if err := errors.Join(durable.MakeDirectory(fs, "/data"), writeIdentity(fs, "/data", identity, release.BaseClusterVersion)); err != nil {
		t.Fatal(err)
	}
	for node, expected := range map[*topologypb.Node]string{
		stored:                                               "<nil>",
		{Address: "a:1", Host: "a"}:                          "<nil>",
		{Address: "a:1", Host: "other"}:                      "--host",
		{Address: "a:1", Host: "a", Zone: "other"}:           "--zone",
		{Address: "a:1", Host: "a", DeclaredRole: "storage"}: "--role",
	} {
		if _, err := Open(Config{FS: fs, Directory: "/data", Node: node, Server: transport.NewServer(logger), Logger: logger}); !strings.HasPrefix(fmt.Sprint(err), expected) {
			t.Errorf("Open with %v returned %v, expected %s", node, err, expected)
		}
	}
}

func TestOpenRefusesAResumptionThatOnlyTheLastReleaseCanFinish(t *testing.T) {
	resumption, finished := &membershippb.Recovery{Id: 1, IsResumption: true}, &topologypb.VersionGap{Id: 1, LastShared: 9, LastAssigned: 9}
	for name, test := range map[string]struct {
		recovery       *membershippb.Recovery
		gap            *topologypb.VersionGap
		clusterVersion release.ClusterVersion
		isRefused      bool
	}{
		"no gap":           {recovery: resumption, gap: &topologypb.VersionGap{}, isRefused: true},
		"refused versions": {recovery: resumption, gap: &topologypb.VersionGap{Id: 1, LastShared: 8, LastAssigned: 9}, isRefused: true},
		"suspended tokens": {recovery: resumption, gap: &topologypb.VersionGap{Id: 1, AwaitedNodeIds: []uint64{2}}, isRefused: true},
		"finished":         {recovery: resumption, gap: finished},
		"finalized":        {recovery: resumption, gap: &topologypb.VersionGap{}, clusterVersion: release.ClusterVersion6},
		"forced recovery":  {recovery: &membershippb.Recovery{Id: 1}, gap: &topologypb.VersionGap{}},
		"of this release":  {recovery: &membershippb.Recovery{Id: 1, IsResumption: true, ExcludesRelease5: true}, gap: &topologypb.VersionGap{}},
	} {
		config := Config{FS: vfs.NewMem(), Directory: "/data"}
		clusterMap := &topologypb.ClusterMap{ClusterVersion: uint32(test.clusterVersion), VersionGaps: []*topologypb.VersionGap{test.gap}}
		identity := &membershippb.Identity{Map: clusterMap, Recoveries: []*membershippb.Recovery{test.recovery}}
		if err := errors.Join(durable.MakeDirectory(config.FS, "/data"), writeIdentity(config.FS, "/data", identity, release.BaseClusterVersion)); err != nil {
			t.Fatal(err)
		}
		if err := CheckDirectory(config); test.isRefused != strings.Contains(fmt.Sprint(err), "start all nodes on release 0.6.0") {
			t.Errorf("%s: CheckDirectory returned %v, expected a refusal: %t", name, err, test.isRefused)
		}
	}
}
