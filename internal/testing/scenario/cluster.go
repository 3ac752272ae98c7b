package scenario

import (
	"log/slog"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/node"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

const (
	networkDelay  = 200 * time.Microsecond
	networkJitter = time.Millisecond
)

// Cluster is a chaos.PowerCluster whose network and log syncs take time.
type Cluster struct {
	*testcluster.Cluster
	isPaused  map[int]bool
	isBlocked map[[2]int]bool
	diskBytes int64
	seed      uint64

	mutex sync.Mutex
	disks map[int]*Disk
	logs  map[int]*Log
}

// StartCluster starts a Cluster. diskBytes is as in Options.
func StartCluster(t *testing.T, diskBytes int64, options testcluster.Options) *Cluster {
	c := &Cluster{isPaused: map[int]bool{}, isBlocked: map[[2]int]bool{}, diskBytes: diskBytes, seed: options.Seed, disks: map[int]*Disk{}, logs: map[int]*Log{}}
	configureNode := options.ConfigureNode
	options.ConfigureNode = func(index int, config *node.Config) {
		if configureNode != nil {
			configureNode(index, config)
		}
		config.FS = c.GetDisk(index).mount(config.FS)
		config.Logger = slog.New(slog.NewMultiHandler(config.Logger.Handler(), slog.NewTextHandler(c.GetLog(index), &slog.HandlerOptions{Level: slog.LevelWarn})))
	}
	if options.NodeCount > 9 && options.Init.FaultTolerance == nil {
		options.Init.FaultTolerance = new(2)
	}
	options.HasInitialGap = true
	c.Cluster = testcluster.Start(t, options)
	c.Network.SetDelay(networkDelay, networkJitter)
	return c
}

// GetDisk returns the faults of a node's disk, which outlast its restarts.
func (c *Cluster) GetDisk(index int) *Disk {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.disks[index] == nil {
		c.disks[index] = &Disk{totalBytes: c.diskBytes, random: rand.New(rand.NewPCG(c.seed, uint64(2+index)))}
	}
	return c.disks[index]
}

// GetDataDirectory implements chaos.DiskCluster.
func (c *Cluster) GetDataDirectory(index int) (disk vfs.FS, path string) {
	return c.GetFS(index), testcluster.DataDirectory
}

// GetLog returns the warnings and errors that a node has logged in all its runs.
func (c *Cluster) GetLog(index int) *Log {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.logs[index] == nil {
		c.logs[index] = &Log{}
	}
	return c.logs[index]
}

// GetClientConfig implements chaos.PowerCluster.
func (c *Cluster) GetClientConfig() quire.Config { return c.Cluster.GetClientConfig() }

// Kill implements chaos.PowerCluster.
func (c *Cluster) Kill(indexes ...int) error {
	for _, index := range indexes {
		c.Cluster.Kill(index)
	}
	return nil
}

// CutPower implements chaos.PowerCluster.
func (c *Cluster) CutPower(isPartial bool, indexes ...int) {
	if isPartial {
		c.CutPowerPartially(indexes...)
	} else {
		c.Cluster.CutPower(indexes...)
	}
}

// SaveImage implements chaos.ImageCluster.
func (c *Cluster) SaveImage(index int) (restoreImage func()) {
	image := c.CopyDisk(index)
	if _, err := image.Stat(image.PathJoin(testcluster.DataDirectory, "identity")); err != nil {
		return nil
	}
	return func() { c.ReplaceDisk(index, image.CrashClone(vfs.CrashCloneCfg{})) }
}

// EmptyDisk implements chaos.WipeCluster.
func (c *Cluster) EmptyDisk(index int) error {
	c.WipeDisk(index)
	return nil
}

// Restart implements chaos.PowerCluster.
func (c *Cluster) Restart(index int) error {
	c.Cluster.Restart(index)
	return nil
}

// SetPaused holds back all traffic of a node, that of clients too. Its timers keep running, because
// a bubble has one clock.
func (c *Cluster) SetPaused(index int, isPaused bool) error {
	c.isPaused[index] = isPaused
	for other := range c.GetNodeCount() {
		c.updateLink(index, other)
		c.updateLink(other, index)
	}
	c.Network.SetBlocked(testcluster.ClientAddress, c.GetAddress(index), isPaused)
	c.Network.SetBlocked(c.GetAddress(index), testcluster.ClientAddress, isPaused)
	return nil
}

// SetBlocked implements chaos.PowerCluster.
func (c *Cluster) SetBlocked(from, to int, isBlocked bool) {
	c.isBlocked[[2]int{from, to}] = isBlocked
	c.updateLink(from, to)
}

func (c *Cluster) updateLink(from, to int) {
	c.Network.SetBlocked(c.GetAddress(from), c.GetAddress(to), c.isBlocked[[2]int{from, to}] || c.isPaused[from] || c.isPaused[to])
}
