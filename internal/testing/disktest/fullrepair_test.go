package disktest

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/palisade-docs/quire"
)

func hasCollectionNotice(status *quire.ClusterStatus) bool {
	return slices.ContainsFunc(status.Notices, func(notice string) bool {
		return strings.Contains(notice, "garbage collections have failed") && strings.Contains(notice, "free space on a full disk")
	})
}

// The collector needs a second replica of each shard, whose repair needs the space that only the collector frees.
func TestDeletesFreeFullDisksBesideTwoDeadNodes(t *testing.T) {
	const totalBytes, reservedBytes, objectCount = diskBytes / 2, diskBytes / 20, 60
	for _, hasRoomForShard := range []bool{true, false} {
		t.Run(fmt.Sprintf("hasRoomForShard=%t", hasRoomForShard), func(t *testing.T) {
			options := newCollectionOptions(5)
			options.Init.RepairDelay = 5 * time.Second
			runIdleCluster(t, totalBytes, options, func(t *testing.T, c *idleCluster) {
				c.WaitUntilHealthy(time.Minute)
				c.putObjects(objectCount, objectBytes)
				time.Sleep(10 * time.Second)
				freeBytes := int64(reservedBytes * 4 / 10)
				if hasRoomForShard {
					freeBytes = reservedBytes * 9 / 10
				}
				for index := range 5 {
					c.GetDisk(index).Fill(freeBytes)
				}
				c.requireNoError(c.Kill(3, 4))
				time.Sleep(15 * time.Second)
				_, err := c.client.DeletePrefix(t.Context(), "objects/")
				c.requireNoError(err)
				if !hasRoomForShard {
					c.WaitForStatus(time.Minute, hasCollectionNotice)
					for index := range 3 {
						c.GetDisk(index).Fill(reservedBytes * 9 / 10)
					}
				}
				c.requireSuccessWithin(2*sweepTimeout, func() error {
					_, err := c.client.Put(t.Context(), "new", c.generateBody(objectBytes))
					return err
				})
				c.WaitForStatus(time.Minute, func(status *quire.ClusterStatus) bool {
					return !hasCollectionNotice(status) && status.Repair.DegradedShardCount == 0
				})
			})
		})
	}
}
