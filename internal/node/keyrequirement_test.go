package node_test

import (
	"strings"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/node"
	"github.com/palisade-docs/quire/internal/rpc/auth"
	"github.com/palisade-docs/quire/internal/testing/simnet"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

func TestStartWithoutKeyIsRefusedForDataOfClusterWithKey(t *testing.T) {
	type nodeRun struct {
		key                                             *auth.ClusterKey
		shouldInitialize, shouldDeleteMarker, isRefused bool
	}
	const loopbackAddress = "127.0.0.1:7400"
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
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				network, disk := simnet.New(0), vfs.NewCrashableMem()
				for index, run := range test.runs {
					if run.shouldDeleteMarker {
						requireNoError(t, disk.RemoveAll(disk.PathJoin(testcluster.DataDirectory, "cluster-key-required")))
					}
					listener, err := network.Listen(test.address)
					requireNoError(t, err)
					started, err := node.Start(node.Config{
						DataDirectory: testcluster.DataDirectory, AdvertiseAddress: test.address, ClusterKey: run.key,
						FS: disk, Listener: listener, Dial: network.NewDialer(test.address),
					})
					if (err != nil) != run.isRefused || err != nil && !strings.Contains(err.Error(), "--cluster-key") {
						t.Errorf("start %d returned %v, while isRefused is %v", index, err, run.isRefused)
					}
					if err != nil {
						continue
					}
					if run.shouldInitialize {
						config := quire.Config{Endpoints: []string{test.address}, Dial: network.NewDialer(testcluster.ClientAddress)}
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
		})
	}
}
