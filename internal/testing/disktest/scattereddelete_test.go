package disktest

import (
	"encoding/hex"
	"fmt"
	"testing"
	"time"
)

// dirtyAllPages deletes every third object, and leaves less free space than the remaining ones take.
func (c *idleCluster) dirtyAllPages() {
	const folderCount, objectCount, freeBytes = 30, 800, 7 << 20
	descriptions := make([]string, objectCount)
	for index := range descriptions {
		descriptions[index] = hex.EncodeToString(c.generateBody(500))
	}
	for folderIndex := range folderCount {
		c.requireSuccessWithin(10*time.Minute, func() error { return c.putMetadataObjects(fmt.Sprintf("objects/%d/", folderIndex), descriptions) })
	}
	time.Sleep(5 * time.Minute)
	c.GetDisk(0).Fill(freeBytes)
	tx := c.client.Begin()
	for index := 0; index < folderCount*objectCount; index += 3 {
		tx.Delete(fmt.Sprintf("objects/%d/%d", index/objectCount, index%objectCount))
	}
	_, err := tx.Commit(c.t.Context())
	c.requireNoError(err)
	time.Sleep(3 * time.Minute)
}

func TestNodeRestartsWithoutSpaceForItsDirtyPages(t *testing.T) {
	runIdleCluster(t, 64<<20, newCollectionOptions(1), func(t *testing.T, c *idleCluster) {
		c.dirtyAllPages()
		c.Stop(0)
		c.requireNoError(c.Restart(0))
		c.requireSuccessWithin(time.Minute, func() error {
			_, err := c.client.DeletePrefix(t.Context(), "objects/")
			return err
		})
		c.requireSuccessWithin(10*time.Minute, func() error { return c.putMetadataObjects("later/", []string{"text"}) })
	})
}

func TestScatteredDeletesFreeSpace(t *testing.T) {
	runIdleCluster(t, 64<<20, newCollectionOptions(1), func(_ *testing.T, c *idleCluster) {
		c.dirtyAllPages()
		// The expiry of the journal would free space two minutes later.
		c.requireNoError(c.putMetadataObjects("later/", []string{"text"}))
	})
}
