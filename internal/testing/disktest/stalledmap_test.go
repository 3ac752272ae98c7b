package disktest

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

func TestStalledNodeServesMovedData(t *testing.T) {
	options := testcluster.Options{NodeCount: 3, Init: quire.InitOptions{FaultTolerance: new(1), RepairDelay: 5 * time.Second}}
	runIdleCluster(t, 0, options, func(t *testing.T, c *idleCluster) {
		const stallDuration, objectCount = 150 * time.Second, 40
		c.putObjects(10, noteBytes)
		stalled := (c.FindLeader() + 1) % 3
		stalledClient, stallEnd := c.Connect(stalled), time.Now().Add(stallDuration)
		c.GetDisk(stalled).Stall(stallDuration)
		c.putObjects(10, noteBytes)
		time.Sleep(5 * time.Second)
		for range 4 {
			c.AddNode()
		}
		time.Sleep(time.Minute)
		c.putObjects(objectCount, noteBytes)
		for index := range objectCount {
			key := fmt.Sprint("objects/", index)
			_, err := stalledClient.Get(t.Context(), key)
			c.requireNoError(err)
			_, err = stalledClient.Put(t.Context(), key, c.generateBody(noteBytes))
			c.requireNoError(err)
		}
		if time.Now().After(stallEnd) {
			t.Fatal("the requests ended only after the stall")
		}
		time.Sleep(time.Until(stallEnd))
		c.WaitForStatus(time.Minute, func(status *quire.ClusterStatus) bool { return status.Healthy })
	})
}

func TestStalledNodeBlocksNoDrain(t *testing.T) {
	for _, drainsStalledNode := range []bool{false, true} {
		t.Run(fmt.Sprintf("drainsStalledNode=%v", drainsStalledNode), func(t *testing.T) {
			options := testcluster.Options{NodeCount: 5, Init: quire.InitOptions{FaultTolerance: new(1), RepairDelay: 5 * time.Second}}
			runIdleCluster(t, 0, options, func(t *testing.T, c *idleCluster) {
				const stallDuration = 90 * time.Second
				c.putObjects(20, noteBytes)
				stalled, stallEnd := (c.FindLeader()+1)%3, time.Now().Add(stallDuration)
				drainedAddress := c.GetAddress(4)
				if drainsStalledNode {
					drainedAddress = c.GetAddress(stalled)
				}
				findDrainedNode := func(status *quire.ClusterStatus) quire.NodeStatus {
					return status.Nodes[slices.IndexFunc(status.Nodes, func(node quire.NodeStatus) bool { return node.Endpoint == drainedAddress })]
				}
				status := c.WaitForStatus(time.Minute, func(status *quire.ClusterStatus) bool { return status.Healthy })
				c.GetDisk(stalled).Stall(time.Until(stallEnd))
				defer func() { time.Sleep(time.Until(stallEnd)) }()
				c.putObjects(20, noteBytes)
				time.Sleep(5 * time.Second)
				c.requireNoError(c.client.DrainNode(t.Context(), findDrainedNode(status).ID))
				c.WaitForStatus(time.Until(stallEnd), func(status *quire.ClusterStatus) bool { return findDrainedNode(status).State == "drained" })
			})
		})
	}
}
