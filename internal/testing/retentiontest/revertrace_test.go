package retentiontest

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/node"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

// The gateway's link is slow, so a collection can run between a revert's read and its commit.
func TestRevertAtTheEndOfTheReadWindowKeepsItsBody(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const gatewayIndex, keyCount, readWindow, revertInterval = 2, 40, 20 * time.Second, 200 * time.Millisecond
		cluster := testcluster.Start(t, testcluster.Options{
			NodeCount: 3, Init: quire.InitOptions{FaultTolerance: new(0), ConflictWindow: readWindow, ReadWindow: readWindow, UploadLease: 2 * time.Second},
			ConfigureNode: func(index int, config *node.Config) { config.Role = []string{"voter", "storage", "gateway"}[index] },
		})
		config := cluster.GetClientConfig(gatewayIndex)
		config.DisableDiscovery = true
		client, body := requireValue(quire.Connect(t.Context(), config)), strings.Repeat("body", 1000)
		defer client.Close()
		getKey := func(index int) string { return fmt.Sprintf("t/%d/file", index) }
		var version quire.Version
		for index := range keyCount {
			version = requireValue(client.Put(t.Context(), getKey(index), []byte(body))).Version
		}
		time.Sleep(30 * time.Second)
		requireValue(client.DeletePrefix(t.Context(), "t/"))
		time.Sleep(readWindow - 6*time.Second)
		cluster.Network.SetSendDelay(cluster.GetAddress(gatewayIndex), 500*time.Millisecond)
		errs := make([]error, keyCount)
		var reverts sync.WaitGroup
		for index := range keyCount {
			reverts.Go(func() { _, errs[index] = client.Revert(t.Context(), getKey(index), version) })
			time.Sleep(revertInterval)
		}
		reverts.Wait()
		cluster.Network.SetSendDelay(cluster.GetAddress(gatewayIndex), 0)
		time.Sleep(readWindow)
		if errs[0] != nil || errs[keyCount-1] == nil {
			t.Fatalf("the reverts returned %v, expected that the first commits and the last fails", errs)
		}
		for index, revertErr := range errs {
			if object, err := client.Get(t.Context(), getKey(index)); revertErr == nil && (err != nil || string(object.Body) != body) {
				t.Errorf("the reverted key %q has a wrong body, or error %v", getKey(index), err)
			}
		}
	})
}
