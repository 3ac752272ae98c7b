package quire_test

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/cluster/placement"
	"github.com/palisade-docs/quire/internal/node"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

func TestCachedReadsIncludeEveryAcknowledgedCommit(t *testing.T) {
	const firstStorageIndex = 6
	roles := []string{
		placement.RoleVoter, placement.RoleVoter, placement.RoleVoter, placement.RoleGateway, placement.RoleGateway, placement.RoleGateway,
		placement.RoleStorage, placement.RoleStorage, placement.RoleStorage,
	}
	options := testcluster.Options{
		NodeCount: len(roles), Init: quire.InitOptions{FaultTolerance: new(1)},
		ConfigureNode: func(index int, config *node.Config) { config.Role = roles[index] },
	}
	runWithCluster(t, options, func(t *testing.T, cluster *testcluster.Cluster, writer *quire.Client) {
		cluster.Network.SetDelay(time.Millisecond, time.Millisecond)
		reader := cluster.Connect()

		quietBody := string(slices.Repeat([]byte("q"), 4096))
		putText(t, writer, "quiet/note", quietBody)
		time.Sleep(3 * time.Second)
		var fetchCount atomic.Int64
		var answeringGateways sync.Map
		cluster.Network.SetTap(func(from, to string, _ uint64, data []byte) {
			if !strings.Contains(string(data), quietBody) {
				return
			}
			if to == testcluster.ClientAddress {
				answeringGateways.Store(from, true)
			} else {
				fetchCount.Add(1)
			}
		})
		// The first reads go to the folder's owner. Once the folder is hot, each gateway fetches the body once.
		for _, step := range []struct{ readCount, expectedGatewayCount int }{{20, 1}, {200, 3}} {
			for range step.readCount {
				requireEqual(t, "body", getText(t, reader, "quiet/note"), quietBody)
			}
			gatewayCount := 0
			for range answeringGateways.Range {
				gatewayCount++
			}
			requireEqual(t, "answering gateways", gatewayCount, step.expectedGatewayCount)
			requireEqual(t, "fetches of the body", int(fetchCount.Load()), step.expectedGatewayCount)
		}
		cluster.Network.SetTap(nil)

		// One replica learns of no commit.
		for index := range firstStorageIndex {
			cluster.Network.SetBlocked(cluster.GetAddress(index), cluster.GetAddress(firstStorageIndex), true)
		}
		for number := range 200 {
			putText(t, writer, "busy/counter", strconv.Itoa(number))
			requireEqual(t, "counter", getText(t, reader, "busy/counter"), strconv.Itoa(number))
			result := putText(t, writer, fmt.Sprint("busy/", number), "")
			listing, err := reader.List(t.Context(), "busy/")
			requireNoError(t, err)
			requireEqual(t, "listed entries", len(listing.Entries), number+2)
			requireEqual(t, "version of the listing", listing.Version, result.Version)
			listing, err = reader.List(t.Context(), "quiet/")
			requireNoError(t, err)
			requireEqual(t, "version of the unchanged listing", listing.Version, result.Version)
		}
	})
}
