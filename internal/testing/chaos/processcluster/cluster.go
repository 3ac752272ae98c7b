package processcluster

import (
	"context"
	"errors"
	"fmt"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/tools/devcluster"
)

// Cluster is a set of node processes, each behind a proxy.
type Cluster struct {
	processes *devcluster.Cluster
	network   *network
	// addresses holds the address of each node's proxy.
	addresses []string
}

// Start is devcluster.Start with proxies. options.Directory must not hold a cluster, because the
// addresses of the proxies differ between runs.
func Start(ctx context.Context, options devcluster.Options) (*Cluster, error) {
	c := &Cluster{network: newNetwork()}
	var proxyErr error
	options.GetAdvertiseAddress = func(_ int, listenAddress string) string {
		address, err := c.network.startProxy(listenAddress)
		if proxyErr = errors.Join(proxyErr, err); err != nil {
			address = listenAddress
		}
		c.addresses = append(c.addresses, address)
		return address
	}
	var err error
	if c.processes, err = devcluster.Start(ctx, options); err != nil {
		c.network.tasks.Stop()
		return nil, err
	}
	if proxyErr != nil {
		return nil, errors.Join(proxyErr, c.Close())
	}
	return c, nil
}

// GetClientConfig returns a configuration with the address of each node's proxy.
func (c *Cluster) GetClientConfig() quire.Config { return quire.Config{Endpoints: c.addresses} }

// Kill sends SIGKILL to nodes, which must be running, and waits for their exit.
func (c *Cluster) Kill(indexes ...int) (err error) {
	for _, index := range indexes {
		err = errors.Join(err, c.checkRunning(index), c.processes.Kill(index))
	}
	return err
}

// Restart starts a node again on its data directory.
func (c *Cluster) Restart(index int) error { return c.processes.Restart(index) }

// EmptyDisk removes the data directory of a node that is down.
func (c *Cluster) EmptyDisk(index int) error {
	return vfs.Default.RemoveAll(c.processes.GetNodes()[index].DataDirectory)
}

// SetPaused sends SIGSTOP or SIGCONT.
func (c *Cluster) SetPaused(index int, isPaused bool) error {
	if err := c.checkRunning(index); err != nil {
		return err
	}
	if isPaused {
		return c.processes.Signal(index, syscall.SIGSTOP)
	}
	return c.processes.Signal(index, syscall.SIGCONT)
}

// SetBlocked stops or resumes the delivery of what one node sends to another.
func (c *Cluster) SetBlocked(from, to int, isBlocked bool) {
	c.network.setBlocked(link{from: c.addresses[from], to: c.addresses[to]}, isBlocked)
}

// GetDataDirectory returns the real file system and the data directory of a node.
func (c *Cluster) GetDataDirectory(index int) (disk vfs.FS, dataDirectory string) {
	return vfs.Default, c.processes.GetNodes()[index].DataDirectory
}

// CheckAllRunning returns an error that names each node that is down.
func (c *Cluster) CheckAllRunning() (err error) {
	for index := range c.addresses {
		err = errors.Join(err, c.checkRunning(index))
	}
	return err
}

func (c *Cluster) checkRunning(index int) error {
	if c.processes.IsRunning(index) {
		return nil
	}
	return fmt.Errorf("node %d exited by itself; its log is %s", index, c.processes.GetNodes()[index].LogFile)
}

// Close stops the nodes and the proxies.
func (c *Cluster) Close() error {
	defer c.network.tasks.Stop()
	return c.processes.Close()
}
