package disktest

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/palisade-docs/quire"
)

// requireSuccessWithin repeats operation every second until it succeeds.
func (c *idleCluster) requireSuccessWithin(timeout time.Duration, operation func() error) {
	c.t.Helper()
	err := operation()
	for deadline := time.Now().Add(timeout); err != nil && time.Now().Before(deadline); err = operation() {
		time.Sleep(time.Second)
	}
	c.requireNoError(err)
}

func TestDeletesWorkOnADiskThatAnotherProgramKeepsFull(t *testing.T) {
	runIdleCluster(t, diskBytes/2, newCollectionOptions(1), func(t *testing.T, c *idleCluster) {
		const objectCount = 60
		c.putObjects(objectCount, objectBytes)
		stopFilling := c.startWorkers(1, 100*time.Millisecond, func(context.Context) { c.GetDisk(0).Fill(0) })
		time.Sleep(5 * time.Second)
		for index := range 10 {
			_, err := c.client.Delete(t.Context(), fmt.Sprint("objects/", index))
			c.requireNoError(err)
			time.Sleep(500 * time.Millisecond)
		}
		stopFilling()
		_, err := c.client.DeletePrefix(t.Context(), "objects/")
		c.requireNoError(err)
		time.Sleep(sweepTimeout)
		c.putObjects(1, objectBytes)
	})
}

func TestPurgeFreesDisksThatDeletesUnderARetentionHaveExhausted(t *testing.T) {
	for _, variant := range []struct {
		nodeCount, descriptionBytes int
		hasBodies, isRemoval        bool
	}{{1, 1, true, false}, {1, 500, false, true}, {3, 500, false, false}} {
		t.Run(fmt.Sprintf("%+v", variant), func(t *testing.T) {
			runIdleCluster(t, 16<<20, newCollectionOptions(variant.nodeCount), func(t *testing.T, c *idleCluster) {
				const objectCount = 3000
				_, err := c.client.SetRetention(t.Context(), "objects/", 24*time.Hour)
				c.requireNoError(err)
				if variant.hasBodies {
					c.putObjects(4, 1<<20)
					_, err = c.client.DeletePrefix(t.Context(), "objects/")
					c.requireNoError(err)
				}
				descriptions := make([]string, objectCount)
				for index := range descriptions {
					descriptions[index] = hex.EncodeToString(c.generateBody(variant.descriptionBytes))
				}
				for index, part := range slices.Collect(slices.Chunk(descriptions, 200)) {
					c.requireSuccessWithin(time.Minute, func() error { return c.putMetadataObjects(fmt.Sprint("objects/", index, "/"), part) })
				}
				time.Sleep(2 * time.Minute)
				for index := range variant.nodeCount {
					c.GetDisk(index).Fill(0)
				}
				// The first refused delete shows that the others have used up the ballast.
				for index := 0; index < objectCount && err == nil; index++ {
					_, err = c.client.Delete(t.Context(), fmt.Sprint("objects/", index/200, "/", index%200))
					time.Sleep(50 * time.Millisecond)
				}
				if !errors.Is(err, quire.ErrNoSpace) {
					t.Fatalf("the last delete returned %v, expected no_space", err)
				}
				time.Sleep(sweepTimeout)
				if variant.isRemoval {
					_, err = c.client.SetRetention(t.Context(), "objects/", 0, quire.AllowErasure())
				} else {
					_, err = c.client.Purge(t.Context(), "objects/")
				}
				c.requireNoError(err)
				c.requireSuccessWithin(15*time.Minute, func() error { return c.putMetadataObjects("later/", descriptions[:10]) })
			})
		})
	}
}

func (c *idleCluster) putMetadataObjects(prefix string, descriptions []string) error {
	tx := c.client.Begin()
	for index, description := range descriptions {
		tx.Put(fmt.Sprint(prefix, index), nil, quire.WithMetadata(map[string]string{"description": description}))
	}
	_, err := tx.Commit(c.t.Context())
	return err
}

func TestDeletesFreeADiskThatMetadataHasFilled(t *testing.T) {
	for _, variant := range []struct {
		nodeCount, writerCount int
		isCompressible         bool
		readWindow             time.Duration
	}{{1, 1, false, 0}, {1, 8, true, 0}, {3, 4, false, 4 * time.Second}} {
		t.Run(fmt.Sprintf("%+v", variant), func(t *testing.T) {
			options := newCollectionOptions(variant.nodeCount)
			options.Init.ReadWindow, options.Init.ConflictWindow = variant.readWindow, variant.readWindow/2
			runIdleCluster(t, 64<<20, options, func(t *testing.T, c *idleCluster) {
				descriptions := make([]string, 100)
				for index := range descriptions {
					if descriptions[index] = strings.Repeat("x", 7000); !variant.isCompressible {
						descriptions[index] = hex.EncodeToString(c.generateBody(3500))
					}
				}
				var writers sync.WaitGroup
				for writer := range variant.writerCount {
					writers.Go(func() {
						// Reclamation frees space for a while, so the disks count as full after a quiet period.
						for index, lastCommit := 0, time.Now(); time.Since(lastCommit) < 20*time.Second; index++ {
							if err := c.putMetadataObjects(fmt.Sprintf("objects/%d/%d/", writer, index), descriptions); err == nil {
								lastCommit = time.Now()
							} else if time.Sleep(2 * time.Second); !errors.Is(err, quire.ErrNoSpace) {
								t.Errorf("a put returned %v, expected no_space", err)
							}
						}
					})
				}
				writers.Wait()
				_, err := c.client.Delete(t.Context(), "objects/0/0/0")
				c.requireNoError(err)
				time.Sleep(70 * time.Second)
				_, err = c.client.DeletePrefix(t.Context(), "objects/")
				c.requireNoError(err)
				c.requireSuccessWithin(15*time.Minute, func() error { return c.putMetadataObjects("later/", descriptions[:10]) })
			})
		})
	}
}

func TestDeletesFreeADiskThatLongKeysAndTheirIndexHaveFilled(t *testing.T) {
	runIdleCluster(t, 64<<20, newCollectionOptions(1), func(t *testing.T, c *idleCluster) {
		putFolder := func(index int) error {
			tx := c.client.Begin()
			for range 200 {
				tx.Put(fmt.Sprintf("objects/%d/%x", index, c.generateBody(450)), nil)
			}
			_, err := tx.Commit(t.Context())
			return err
		}
		folderCount := 0
		for lastCommit := time.Now(); time.Since(lastCommit) < time.Minute; {
			if putFolder(folderCount) == nil {
				folderCount, lastCommit = folderCount+1, time.Now()
			} else {
				time.Sleep(2 * time.Second)
			}
		}
		for index := range folderCount {
			c.requireSuccessWithin(5*time.Minute, func() error {
				_, err := c.client.DeletePrefix(t.Context(), fmt.Sprintf("objects/%d/", index))
				return err
			})
		}
		c.requireSuccessWithin(15*time.Minute, func() error { return putFolder(0) })
	})
}
