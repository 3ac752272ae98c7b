package gateway_test

import (
	"errors"
	"testing"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/release"
	"github.com/palisade-docs/quire/internal/node"
)

func TestDestinationIsCheckedAtAReplicaThatIsBehind(t *testing.T) {
	const outageDuration = 400 * time.Millisecond
	putOtherKey := func(tx *quire.Tx) { tx.Put("b/other", []byte("3")) }
	for name, test := range map[string]struct {
		clusterVersion release.ClusterVersion
		// addWrites is the commit that the replicas miss.
		addWrites      func(*quire.Tx)
		destination    string
		expectedErr    error
		expectedBodies map[string]string
		needsReplicas  bool
	}{
		"neighbor written": {0, putOtherKey, "b/new", nil, map[string]string{"b/new": "1", "b/present": "2", "b/other": "3"}, false},
		"destination written": {
			0, func(tx *quire.Tx) { tx.Put("b/new", []byte("3")) }, "b/new", quire.ErrAlreadyExists, map[string]string{"a/old": "1", "b/present": "2", "b/new": "3"}, true,
		},
		"destination deleted": {0, func(tx *quire.Tx) { tx.Delete("b/present") }, "b/present", nil, map[string]string{"b/present": "1"}, true},
		"destination present": {0, putOtherKey, "b/present", quire.ErrAlreadyExists, map[string]string{"a/old": "1", "b/present": "2", "b/other": "3"}, true},
		"before finalization": {release.ClusterVersion6, putOtherKey, "b/new", nil, map[string]string{"b/new": "1", "b/present": "2", "b/other": "3"}, true},
	} {
		t.Run(name, func(t *testing.T) {
			configureNode := func(config *node.Config) { config.InitialClusterVersion = test.clusterVersion }
			runWithConfiguredRoles(t, quire.InitOptions{}, configureNode, func(f *separatedFixture) {
				// One gateway knows that the source folder is unchanged.
				f.client = f.cluster.Connect(3)
				f.putObjects(map[string]string{"b/present": "2"})
				f.commitWithoutReplicas(test.addWrites)
				defer time.AfterFunc(outageDuration, f.cluster.Heal).Stop()
				startTime := time.Now()
				_, err := f.transactInFolder("a/", 0, func(tx *quire.Tx) { tx.Move("a/old", test.destination) })
				if elapsed := time.Since(startTime); !errors.Is(err, test.expectedErr) || elapsed >= outageDuration != test.needsReplicas {
					f.Errorf("the move returned %v after %v, expected %v with needsReplicas %t", err, elapsed, test.expectedErr, test.needsReplicas)
				}
				f.cluster.Heal()
				f.requireBodies(test.expectedBodies)
			})
		})
	}
}
