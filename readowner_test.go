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

func TestEachStorageNodeGetsItsLookupsFromOneGateway(t *testing.T) {
	roles := slices.Concat(slices.Repeat([]string{placement.RoleVoter}, 3), slices.Repeat([]string{placement.RoleGateway}, 2), slices.Repeat([]string{placement.RoleStorage}, 6))
	options := testcluster.Options{
		NodeCount: len(roles), Init: quire.InitOptions{FaultTolerance: new(1)},
		ConfigureNode: func(index int, config *node.Config) { config.Role = roles[index] },
	}
	runWithCluster(t, options, func(t *testing.T, cluster *testcluster.Cluster, client *quire.Client) {
		readFolders := func(prefix string, folderCount int) {
			for index := range folderCount {
				_, err := client.List(t.Context(), fmt.Sprint(prefix, index, "/"))
				requireNoError(t, err)
			}
		}
		// The client fetches the locations after 1,024 reads.
		readFolders("warmup", 1100)
		time.Sleep(2 * time.Second)
		var lookupCount atomic.Int64
		indexes := map[string]int{}
		for index := range roles {
			indexes[cluster.GetAddress(index)] = index
		}
		cluster.Network.SetTap(func(from, to string, _ uint64, data []byte) {
			if roles[indexes[to]] == placement.RoleStorage && strings.Contains(string(data), "measured") {
				// The gateways have the indexes 3 and 4, and own the storage nodes from 5 in turn.
				if lookupCount.Add(1); indexes[from]%2 != indexes[to]%2 {
					t.Errorf("the node at index %d got a lookup from that at index %d, which does not own it", indexes[to], indexes[from])
				}
			}
		})
		readFolders("measured", 50)
		cluster.Network.SetTap(nil)
		requireEqual(t, "lookups", lookupCount.Load(), 50)
	})
}

func TestBatchedReadsIncludeEveryAcknowledgedCommit(t *testing.T) {
	runWithCluster(t, testcluster.Options{NodeCount: 3}, func(t *testing.T, cluster *testcluster.Cluster, writer *quire.Client) {
		cluster.Network.SetDelay(time.Millisecond, time.Millisecond)
		reader := cluster.Connect()
		var acknowledged atomic.Uint64
		acknowledged.Store(putText(t, writer, "folder/key", "").Version)
		var readers sync.WaitGroup
		defer readers.Wait()
		for index := range 2000 {
			readers.Go(func() {
				time.Sleep(time.Duration(index) * 200 * time.Microsecond)
				expected := acknowledged.Load()
				if info, err := reader.Stat(t.Context(), "folder/key"); err != nil || info.Version < expected {
					t.Errorf("Stat returned version %d and error %v after version %d was acknowledged", info.Version, err, expected)
				}
			})
		}
		for range 30 {
			acknowledged.Store(putText(t, writer, "folder/key", "").Version)
		}
	})
}
