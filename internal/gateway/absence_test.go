package gateway_test

import (
	"errors"
	"fmt"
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

func TestEachOfManyDestinationsIsCheckedAtAReplicaThatIsBehind(t *testing.T) {
	// The write keys are the destinations, and then the sources. A key mask has 64 bits.
	for _, test := range []struct{ moveCount, occupiedIndex int }{{3, 0}, {3, 1}, {3, 2}, {70, 69}} {
		runWithSeparateRoles(t, func(f *separatedFixture) {
			f.client = f.cluster.Connect(3)
			getKey := func(folder string, index int) string { return fmt.Sprintf("%s%02d", folder, index) }
			bodies := map[string]string{}
			for index := range test.moveCount {
				bodies[getKey("source/", index)] = "moved"
			}
			f.putObjects(bodies)
			occupiedKey := getKey("b/", test.occupiedIndex)
			f.commitWithoutReplicas(func(tx *quire.Tx) { tx.Put(occupiedKey, []byte("kept")) })
			defer time.AfterFunc(400*time.Millisecond, f.cluster.Heal).Stop()
			_, err := f.transactInFolder("source/", 0, func(tx *quire.Tx) {
				for index := range test.moveCount {
					tx.Move(getKey("source/", index), getKey("b/", index))
				}
			})
			if !errors.Is(err, quire.ErrAlreadyExists) {
				f.Fatalf("the moves of %+v returned %v, expected already_exists", test, err)
			}
			bodies["a/old"], bodies[occupiedKey] = "1", "kept"
			f.requireBodies(bodies)
		})
	}
}
