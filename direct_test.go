package quire_test

import (
	"fmt"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/cluster/placement"
	"github.com/palisade-docs/quire/internal/node"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

func TestDirectReadsIncludeEveryAcknowledgedCommit(t *testing.T) {
	const firstStorageIndex = 4
	roles := []string{
		placement.RoleVoter, placement.RoleVoter, placement.RoleVoter, placement.RoleGateway,
		placement.RoleStorage, placement.RoleStorage, placement.RoleStorage,
	}
	options := testcluster.Options{
		NodeCount: len(roles), Init: quire.InitOptions{FaultTolerance: new(1)},
		ConfigureNode: func(index int, config *node.Config) { config.Role = roles[index] },
	}
	runWithCluster(t, options, func(t *testing.T, cluster *testcluster.Cluster, writer *quire.Client) {
		cluster.Network.SetDelay(time.Millisecond, time.Millisecond)
		config := cluster.GetClientConfig()
		config.DirectReads = true
		reader, err := quire.Connect(t.Context(), config)
		requireNoError(t, err)
		defer reader.Close()

		quietBody := string(slices.Repeat([]byte("q"), 4096))
		putText(t, writer, "quiet/note", quietBody)
		time.Sleep(3 * time.Second)
		var gatewayBytes atomic.Int64
		cluster.Network.SetTap(func(from, to string, _ uint64, data []byte) {
			if from == cluster.GetAddress(firstStorageIndex-1) && to == testcluster.ClientAddress {
				gatewayBytes.Add(int64(len(data)))
			}
		})
		for range 10 {
			requireEqual(t, "body", getText(t, reader, "quiet/note"), quietBody)
		}
		if gatewayBytes.Load() >= int64(len(quietBody)) {
			t.Errorf("the gateway sent %d bytes for reads of an unchanged folder, expected no body", gatewayBytes.Load())
		}

		// One replica goes on answering the client, but learns of no commit.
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
