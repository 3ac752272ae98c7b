package faulttest

import (
	"math/rand/v2"
	"path"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/node"
	"github.com/palisade-docs/quire/internal/testcluster"
)

const (
	networkDelay  = 200 * time.Microsecond
	networkJitter = time.Millisecond
	// maxSyncDelay is many network round trips, so that a reply that does not wait for a sync
	// arrives while its data is still volatile.
	maxSyncDelay = 32 * time.Millisecond
)

// simulatedCluster is a chaos.PowerCluster whose network and log syncs take time.
type simulatedCluster struct {
	*testcluster.Cluster
	isPaused  map[int]bool
	isBlocked map[[2]int]bool
}

func startSimulatedCluster(t *testing.T, options testcluster.Options) *simulatedCluster {
	delays := &syncDelays{random: rand.New(rand.NewPCG(options.Seed, 2))}
	options.ConfigureNode = func(_ int, config *node.Config) { config.FS = slowFS{FS: config.FS, delays: delays} }
	if options.NodeCount > 9 {
		options.Init.FaultTolerance = new(2)
	}
	c := &simulatedCluster{Cluster: testcluster.Start(t, options), isPaused: map[int]bool{}, isBlocked: map[[2]int]bool{}}
	c.Network.SetDelay(networkDelay, networkJitter)
	return c
}

func (c *simulatedCluster) GetClientConfig() quire.Config { return c.Cluster.GetClientConfig() }

func (c *simulatedCluster) Kill(indexes ...int) error {
	for _, index := range indexes {
		c.Cluster.Kill(index)
	}
	return nil
}

func (c *simulatedCluster) CutPower(isPartial bool, indexes ...int) {
	if isPartial {
		c.CutPowerPartially(indexes...)
	} else {
		c.Cluster.CutPower(indexes...)
	}
}

func (c *simulatedCluster) Restart(index int) error {
	c.Cluster.Restart(index)
	return nil
}

// SetPaused holds back all traffic of a node, that of clients too. Its timers keep running, because
// a bubble has one clock.
func (c *simulatedCluster) SetPaused(index int, isPaused bool) error {
	c.isPaused[index] = isPaused
	for other := range c.GetNodeCount() {
		c.updateLink(index, other)
		c.updateLink(other, index)
	}
	c.Network.SetBlocked(testcluster.ClientAddress, c.GetAddress(index), isPaused)
	c.Network.SetBlocked(c.GetAddress(index), testcluster.ClientAddress, isPaused)
	return nil
}

func (c *simulatedCluster) SetBlocked(from, to int, isBlocked bool) {
	c.isBlocked[[2]int{from, to}] = isBlocked
	c.updateLink(from, to)
}

func (c *simulatedCluster) updateLink(from, to int) {
	c.Network.SetBlocked(c.GetAddress(from), c.GetAddress(to), c.isBlocked[[2]int{from, to}] || c.isPaused[from] || c.isPaused[to])
}

// syncDelays draws log-uniform delays, so that the disks of a quorum often finish far apart.
type syncDelays struct {
	mutex  sync.Mutex
	random *rand.Rand
}

func (d *syncDelays) drawDelay() time.Duration {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return time.Duration(d.random.Int64N(int64(maxSyncDelay >> d.random.IntN(8))))
}

// slowFS delays the syncs of log segments. Other files sync at once: Pebble syncs some while it holds
// a mutex, and the clock of a bubble does not advance while a goroutine waits for a mutex.
type slowFS struct {
	vfs.FS
	delays *syncDelays
}

func (s slowFS) wrapFile(name string, file vfs.File, err error) (vfs.File, error) {
	if extension := path.Ext(name); err != nil || extension != ".wal" && extension != ".spare" {
		return file, err
	}
	return slowFile{File: file, delays: s.delays}, nil
}

func (s slowFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := s.FS.Create(name, category)
	return s.wrapFile(name, file, err)
}

func (s slowFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := s.FS.OpenReadWrite(name, category, options...)
	return s.wrapFile(name, file, err)
}

type slowFile struct {
	vfs.File
	delays *syncDelays
}

func (f slowFile) SyncData() error {
	time.Sleep(f.delays.drawDelay())
	return f.File.SyncData()
}
