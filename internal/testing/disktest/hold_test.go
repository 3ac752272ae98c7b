package disktest

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/testing/scenario"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

// heldObjects are the objects under "objects/" at the version of a hold.
type heldObjects struct {
	*quire.BodyHold
	version    quire.Version
	references []quire.BodyReference
	bodies     [][]byte
}

// holdObjects closes snapshot.
func (c *idleCluster) holdObjects(snapshot *quire.Snapshot, objectCount int) heldObjects {
	c.t.Helper()
	defer snapshot.Close()
	held, keys := heldObjects{version: snapshot.Version()}, make([]string, objectCount)
	for index := range keys {
		keys[index] = fmt.Sprint("objects/", index)
		object, err := snapshot.Get(c.t.Context(), keys[index])
		c.requireNoError(err)
		held.bodies = append(held.bodies, object.Body)
	}
	var err error
	held.BodyHold, err = snapshot.HoldBodies(c.t.Context())
	c.requireNoError(err)
	held.references, err = held.GetReferences(c.t.Context(), keys)
	c.requireNoError(err)
	return held
}

func (c *idleCluster) takeSnapshot() *quire.Snapshot {
	c.t.Helper()
	snapshot, err := c.client.Snapshot(c.t.Context())
	c.requireNoError(err)
	return snapshot
}

func (c *idleCluster) requireHeldBodies(held heldObjects) {
	c.t.Helper()
	if bodies, err := held.ReadBodies(c.t.Context(), held.references); err != nil || !slices.EqualFunc(bodies, held.bodies, bytes.Equal) {
		c.t.Fatalf("the held bodies of version %d are lost: %v", held.version, err)
	}
}

func (c *idleCluster) deleteAllObjects() {
	c.t.Helper()
	_, err := c.client.DeletePrefix(c.t.Context(), "objects/")
	c.requireNoError(err)
}

func (c *idleCluster) requireSweptCount(expected float64) {
	c.t.Helper()
	time.Sleep(sweepTimeout)
	if actual := (&scenario.Recording{T: c.t, Config: c.GetClientConfig()}).SumMetric(sweptMetric, 0); actual != expected {
		c.t.Fatalf("%v chunks were swept, expected %v", actual, expected)
	}
}

func TestHoldKeepsOnlyEarlierChunksAndNoVersion(t *testing.T) {
	runIdleCluster(t, 0, newCollectionOptions(1), func(t *testing.T, c *idleCluster) {
		c.putObjects(20, noteBytes)
		held := c.holdObjects(c.takeSnapshot(), 20)
		time.Sleep(2 * time.Second)
		c.putObjects(3, noteBytes)
		c.deleteAllObjects()
		c.requireSweptCount(3)
		if _, err := c.client.ReadAt(t.Context(), held.version, quire.Reads{Stats: []string{"objects/0"}}); !errors.Is(err, quire.ErrSnapshotTooOld) {
			t.Fatalf("a read at the version of the hold returned %v, expected snapshot_too_old", err)
		}
		c.CutPower(false, 0)
		c.requireNoError(c.Restart(0))
		c.requireSweptCount(0)
		c.requireSweptCount(0)
		c.requireHeldBodies(held)
		held.Close()
		c.requireSweptCount(20)
	})
}

func TestExpiredHoldStaysEnded(t *testing.T) {
	// The version stays readable, so only the end of the hold refuses its renewal.
	runIdleCluster(t, 0, newCollectionOptions(1), func(t *testing.T, c *idleCluster) {
		c.putObjects(2, noteBytes)
		held := c.holdObjects(c.takeSnapshot(), 2)
		defer held.Close()
		c.Network.SetBlocked(testcluster.ClientAddress, c.GetAddress(0), true)
		time.Sleep(90 * time.Second)
		c.Network.SetBlocked(testcluster.ClientAddress, c.GetAddress(0), false)
		time.Sleep(10 * time.Second)
		_, readErr := held.ReadBodies(t.Context(), held.references)
		if err := held.Confirm(t.Context()); !errors.Is(err, quire.ErrSnapshotTooOld) || !errors.Is(readErr, quire.ErrSnapshotTooOld) {
			t.Fatalf("the renewal returned %v and the read %v, expected snapshot_too_old", err, readErr)
		}
		c.deleteAllObjects()
		c.requireSweptCount(2)
	})
}

// Each hold begins at a random age of its snapshot, and so at a random step of a cycle.
func TestHoldsSurviveRunningCyclesAndLeaderChanges(t *testing.T) {
	runIdleCluster(t, 0, newCollectionOptions(3), func(_ *testing.T, c *idleCluster) {
		const objectCount = 4
		random := rand.New(rand.NewPCG(1, 2))
		stopWorkers := c.startWorkers(1, 500*time.Millisecond, func(ctx context.Context) { _, _ = c.client.Put(ctx, "garbage", make([]byte, noteBytes)) })
		for step := range 9 {
			c.putObjects(objectCount, noteBytes)
			snapshot := c.takeSnapshot()
			c.deleteAllObjects()
			time.Sleep(time.Duration(random.IntN(12_000)) * time.Millisecond)
			held := c.holdObjects(snapshot, objectCount)
			if step%3 == 2 {
				leader := c.FindLeader()
				_ = c.Kill(leader)
				c.requireNoError(c.Restart(leader))
				c.WaitUntilHealthy(time.Minute)
			}
			time.Sleep(15 * time.Second)
			c.requireHeldBodies(held)
			held.Close()
		}
		c.requireSweptChunks()
		stopWorkers()
	})
}

func TestHoldOnAFullDiskServesItsBodiesAndThenFreesThem(t *testing.T) {
	runIdleCluster(t, diskBytes/2, newCollectionOptions(1), func(_ *testing.T, c *idleCluster) {
		const objectCount = 60
		c.putObjects(objectCount, objectBytes)
		c.GetDisk(0).Fill(0)
		time.Sleep(5 * time.Second)
		held := c.holdObjects(c.takeSnapshot(), objectCount)
		c.deleteAllObjects()
		c.requireSweptCount(0)
		c.requireSweptCount(0)
		c.requireHeldBodies(held)
		c.WaitForStatus(time.Minute, func(status *quire.ClusterStatus) bool {
			return strings.Contains(strings.Join(status.Notices, ""), "stop the backup")
		})
		held.Close()
		c.requireSweptCount(objectCount)
		c.putObjects(1, objectBytes)
	})
}
