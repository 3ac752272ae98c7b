package disktest

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/testing/scenario"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

// idleCluster is a simulated cluster without a recorded load, and a client that discovers all its nodes.
type idleCluster struct {
	*scenario.Cluster
	t      *testing.T
	client *quire.Client
	random *rand.ChaCha8
}

// runIdleCluster runs test in simulated time. The disks never fill if diskBytes is 0.
func runIdleCluster(t *testing.T, diskBytes int64, options testcluster.Options, test func(*testing.T, *idleCluster)) {
	synctest.Test(t, func(t *testing.T) {
		options.LogLevel = slog.LevelWarn
		cluster := scenario.StartCluster(t, diskBytes, options)
		// A node halts by waiting on a mutex for its HTTP handlers, which stops the simulated clock. So they end first.
		t.Cleanup(func() { time.Sleep(5 * time.Second) })
		test(t, &idleCluster{Cluster: cluster, t: t, client: cluster.Connect(), random: rand.NewChaCha8([32]byte{})})
	})
}

func (c *idleCluster) requireNoError(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

func (c *idleCluster) generateBody(byteCount int) []byte {
	body := make([]byte, byteCount)
	_, _ = c.random.Read(body)
	return body
}

// putObjects writes the keys "objects/0" and up.
func (c *idleCluster) putObjects(objectCount, byteCount int) {
	c.t.Helper()
	for index := range objectCount {
		_, err := c.client.Put(c.t.Context(), fmt.Sprint("objects/", index), c.generateBody(byteCount))
		c.requireNoError(err)
	}
}

// startWorkers repeats operation on workerCount goroutines, until the returned function is called or the test ends.
func (c *idleCluster) startWorkers(workerCount int, interval time.Duration, operation func(context.Context)) (stopWorkers func()) {
	ctx, cancel := context.WithCancel(c.t.Context())
	var workers sync.WaitGroup
	for range workerCount {
		workers.Go(func() {
			for lifetime.Sleep(ctx, interval) {
				operation(ctx)
			}
		})
	}
	stopWorkers = func() {
		cancel()
		workers.Wait()
	}
	c.t.Cleanup(stopWorkers)
	return stopWorkers
}
