package disktest

import (
	"context"
	"testing"
	"time"

	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

func TestVoterWithoutAnySpaceBlocksNoColdStart(t *testing.T) {
	runIdleCluster(t, diskBytes/2, newCollectionOptions(3), func(t *testing.T, c *idleCluster) {
		c.putObjects(1, objectBytes)
		fullIndex := (c.FindLeader() + 1) % 3
		stopFilling := c.startWorkers(1, time.Millisecond, func(context.Context) { c.GetDisk(fullIndex).Fill(0) })
		defer c.GetDisk(fullIndex).Unfill()
		defer stopFilling()
		time.Sleep(3 * time.Second)
		for index := range 3 {
			c.requireNoError(c.Kill(index))
		}
		c.requireNoError(c.GetFS(fullIndex).Remove(testcluster.DataDirectory + "/ballast"))
		c.GetDisk(fullIndex).Fill(0)
		for index := range 3 {
			c.requireNoError(c.Restart(index))
		}
		time.Sleep(20 * time.Second)
		if _, err := c.client.Get(t.Context(), "objects/0"); err != nil {
			t.Errorf("two intact voters of three serve no read: %v", err)
		}
	})
}
