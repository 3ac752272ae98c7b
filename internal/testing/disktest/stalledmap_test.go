package disktest

import (
	"fmt"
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
