package faulttest

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/cluster/placement"
	"github.com/palisade-docs/quire/internal/node"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

// The slow syncs and the sparse load of a scenario rarely keep a member deferred, so this test uses neither.
func TestDeferredSyncsAcknowledgeNothingEarly(t *testing.T) {
	t.Parallel()
	const putInterval, putCount = time.Millisecond, 50
	roles := []string{
		placement.RoleVoter, placement.RoleVoter, placement.RoleVoter,
		placement.RoleStorage, placement.RoleStorage, placement.RoleStorage, placement.RoleGateway,
	}
	// Each pair leaves one voter or one holder that can sync, and a quorum needs two. It includes the
	// deferred member with probability 2/3, and a stall suspends the deferral, so each stall has its own cluster.
	for _, stalledIndexes := range slices.Repeat([][]int{{0, 1}, {0, 2}, {1, 2}, {3, 4}, {3, 5}, {4, 5}}, 3) {
		t.Run(fmt.Sprintf("nodes_%d_and_%d", stalledIndexes[0], stalledIndexes[1]), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var stallEnd atomic.Pointer[time.Time]
				stallEnd.Store(new(time.Now()))
				delaySyncs := errorfs.InjectorFunc(func(operation errorfs.Op) error {
					if isSync(operation) {
						time.Sleep(time.Until(*stallEnd.Load()))
					}
					return nil
				})
				cluster := testcluster.Start(t, testcluster.Options{
					NodeCount: len(roles), HasInitialGap: true, Init: quire.InitOptions{FaultTolerance: new(1)},
					ConfigureNode: func(index int, config *node.Config) {
						if config.Role = roles[index]; slices.Contains(stalledIndexes, index) {
							config.FS = errorfs.Wrap(config.FS, delaySyncs)
						}
					},
				})
				cluster.Network.SetDelay(100*time.Microsecond, 0)
				client := cluster.Connect(len(roles) - 1)

				var puts sync.WaitGroup
				defer puts.Wait()
				for number := range 2 * putCount {
					if number == putCount {
						stallEnd.Store(new(time.Now().Add(putCount * putInterval)))
					}
					earliestEnd := *stallEnd.Load()
					puts.Go(func() {
						if _, err := client.Put(t.Context(), fmt.Sprint("key/", number), nil); err != nil {
							t.Errorf("put %d: %v", number, err)
						} else if remaining := time.Until(earliestEnd); remaining > 0 {
							t.Errorf("put %d was acknowledged %v before a second disk could sync it", number, remaining)
						}
					})
					time.Sleep(putInterval)
				}
			})
		})
	}
}

// A power cut at the acknowledgement races a sync that is merely late. A stalled sync of the only bundle log always loses that race.
func TestStalledBundleSyncAcknowledgesNothingEarly(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var stallEnd atomic.Pointer[time.Time]
		stallEnd.Store(new(time.Now()))
		delayBundleSyncs := errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if isSync(operation) && strings.Contains(operation.Path, "/batches/") {
				time.Sleep(time.Until(*stallEnd.Load()))
			}
			return nil
		})
		client := testcluster.Start(t, testcluster.Options{
			NodeCount:     1,
			ConfigureNode: func(_ int, config *node.Config) { config.FS = errorfs.Wrap(config.FS, delayBundleSyncs) },
		}).Connect()
		for _, stallDuration := range []time.Duration{0, time.Millisecond, 200 * time.Millisecond} {
			stallEnd.Store(new(time.Now().Add(stallDuration)))
			if _, err := client.Put(t.Context(), "key", []byte("body")); err != nil {
				t.Fatal(err)
			}
			if remaining := time.Until(*stallEnd.Load()); remaining > 0 {
				t.Fatalf("a put was acknowledged %v before the bundle log could sync it", remaining)
			}
		}
	})
}

func isSync(operation errorfs.Op) bool {
	return operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData
}
