package gateway_test

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/cluster/placement"
	"github.com/palisade-docs/quire/internal/node"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

func TestTransactionsLeaveAHomeThatIsTooFastForASlowMark(t *testing.T) {
	const workerCount, folderCount = 8, 25
	roles := slices.Concat([]string{placement.RoleGateway}, slices.Repeat([]string{placement.RoleVoter}, 3), slices.Repeat([]string{placement.RoleStorage}, 3))
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, testcluster.Options{
			NodeCount: len(roles), Init: quire.InitOptions{FaultTolerance: new(1)},
			ConfigureNode: func(index int, config *node.Config) { config.Role = roles[index] },
		})
		client, addresses := cluster.Connect(), cluster.GetClientConfig().Endpoints
		slowAddress := addresses[len(addresses)-1]
		var replyCount atomic.Int64
		cluster.Network.SetTap(func(from, to string, _ uint64, _ []byte) {
			if from == slowAddress && !slices.Contains(addresses, to) {
				replyCount.Add(1)
			}
		})
		countReplies := func() int64 {
			replyCount.Store(0)
			var workers sync.WaitGroup
			for worker := range workerCount {
				workers.Go(func() {
					for folder := range folderCount {
						if _, err := client.Transact(t.Context(), func(tx *quire.Tx) error {
							_, err := tx.List(t.Context(), fmt.Sprintf("source/%d-%d/", worker, folder))
							tx.Put(fmt.Sprintf("destination/%d-%d/file", worker, folder), nil)
							return err
						}); err != nil {
							t.Error(err)
						}
					}
				})
			}
			workers.Wait()
			return replyCount.Load()
		}
		cluster.Network.SetDelay(2*time.Millisecond, 0)
		balancedCount := countReplies()
		cluster.Network.SetSendDelay(slowAddress, 20*time.Millisecond)
		for range 3 {
			countReplies()
		}
		if count := countReplies(); balancedCount < folderCount || 3*count > balancedCount {
			t.Errorf("the delayed home sent %d replies to the client, expected under a third of the earlier %d", count, balancedCount)
		}
	})
}
