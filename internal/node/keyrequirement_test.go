package node_test

import (
	"strings"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/node"
	"github.com/palisade-docs/quire/internal/rpc/auth"
	"github.com/palisade-docs/quire/internal/testing/knownissue"
	"github.com/palisade-docs/quire/internal/testing/simnet"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

type nodeRun struct {
	key                                             *auth.ClusterKey
	shouldInitialize, shouldDeleteMarker, isRefused bool
}

const loopbackAddress = "127.0.0.1:7400"

func TestStartWithoutKeyIsRefusedForDataOfClusterWithKey(t *testing.T) {
	key, newKey := generateKey(t), generateKey(t)
	initWithKey, refusedRun := nodeRun{key: key, shouldInitialize: true}, nodeRun{isRefused: true}
	for name, test := range map[string]struct {
		address string
		runs    []nodeRun
	}{
		"key omitted":                    {loopbackAddress, []nodeRun{initWithKey, refusedRun, refusedRun, {key: key}}},
		"key replaced":                   {loopbackAddress, []nodeRun{initWithKey, {key: newKey}, refusedRun}},
		"key added":                      {loopbackAddress, []nodeRun{{shouldInitialize: true}, {}, {key: key}, refusedRun}},
		"key omitted before init":        {loopbackAddress, []nodeRun{{key: key}, {shouldInitialize: true}, {}}},
		"marker deleted":                 {loopbackAddress, []nodeRun{initWithKey, {shouldDeleteMarker: true}}},
		"no marker, address of a server": {"a.example:7400", []nodeRun{initWithKey, {shouldDeleteMarker: true, isRefused: true}, {key: key}}},
	} {
		t.Run(name, func(t *testing.T) { checkNodeRuns(t, test.address, test.runs) })
	}
}

// Release 0.3.0 wrote no marker, so its directory equals that of a development cluster.
func TestKnownIssueLoopbackDirectoryWithoutAMarkerStartsWithoutItsKey(t *testing.T) {
	knownissue.ExpectFailure(t, "start 1 returned <nil>, while isRefused is true")
	checkNodeRuns(t, loopbackAddress, []nodeRun{{key: generateKey(t), shouldInitialize: true}, {shouldDeleteMarker: true, isRefused: true}})
}

// checkNodeRuns starts one node at address once for each of runs, on the same disk.
func checkNodeRuns(t *testing.T, address string, runs []nodeRun) {
	synctest.Test(t, func(t *testing.T) {
		network, disk := simnet.New(0), vfs.NewCrashableMem()
		for index, run := range runs {
			if run.shouldDeleteMarker {
				requireNoError(t, disk.RemoveAll(disk.PathJoin(testcluster.DataDirectory, "cluster-key-required")))
			}
			listener, err := network.Listen(address)
			requireNoError(t, err)
			started, err := node.Start(node.Config{
				DataDirectory: testcluster.DataDirectory, AdvertiseAddress: address, ClusterKey: run.key,
				FS: disk, Listener: listener, Dial: network.NewDialer(address),
			})
			if (err != nil) != run.isRefused || err != nil && !strings.Contains(err.Error(), "--cluster-key") {
				t.Errorf("start %d returned %v, while isRefused is %v", index, err, run.isRefused)
			}
			if err != nil {
				continue
			}
			if run.shouldInitialize {
				config := quire.Config{Endpoints: []string{address}, Dial: network.NewDialer(testcluster.ClientAddress)}
				if run.key != nil {
					config.Token, config.CACertificate = run.key.GetRootToken(), run.key.GetCertificatePEM()
				}
				if _, err := quire.InitCluster(t.Context(), config, quire.InitOptions{}); err != nil {
					t.Error(err)
				}
			}
			// The next run sees only what was synced.
			disk = disk.CrashClone(vfs.CrashCloneCfg{})
			requireNoError(t, started.Halt())
		}
	})
}
