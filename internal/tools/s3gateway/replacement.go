package s3gateway

import (
	"context"
	"errors"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/lifetime"
)

const (
	// replacementCheckInterval is also the timeout of the periodic read, and of each connection of the check.
	replacementCheckInterval = 2 * time.Second
	// survivorReadTimeout spans several leader elections.
	survivorReadTimeout = 10 * time.Second
)

// ClusterReplacedError is the result of Serve once another cluster serves the endpoints, as after a restore.
type ClusterReplacedError struct {
	// Endpoints are those of the other cluster. Connect would refuse them together with a surviving node of the old one.
	Endpoints []string
}

func (*ClusterReplacedError) Error() string { return "another cluster serves the endpoints" }

// waitForReplacement returns nil if ctx ends first.
func (c *callerCache) waitForReplacement(ctx context.Context, endpoints []string) *ClusterReplacedError {
	for lifetime.Sleep(ctx, replacementCheckInterval) {
		readCtx, cancel := context.WithTimeout(ctx, replacementCheckInterval)
		_, err := c.root.Read(readCtx, quire.Reads{})
		if cancel(); err == nil {
			continue
		}
		if replacement := c.findReplacement(ctx, endpoints); replacement != nil {
			return replacement
		}
	}
	return nil
}

// findReplacement returns nil unless most of endpoints belong to another cluster, and none serves a read for that of c.root.
func (c *callerCache) findReplacement(ctx context.Context, endpoints []string) *ClusterReplacedError {
	var survivors, foreignEndpoints []string
	for _, endpoint := range endpoints {
		client, err := c.connectEndpoints(ctx, replacementCheckInterval, endpoint)
		if err != nil {
			continue
		}
		if _ = client.Close(); client.GetClusterID() == c.root.GetClusterID() {
			survivors = append(survivors, endpoint)
		} else {
			foreignEndpoints = append(foreignEndpoints, endpoint)
		}
	}
	if 2*len(foreignEndpoints) <= len(endpoints) || len(survivors) > 0 && !c.isClusterUnavailable(ctx, survivors) {
		return nil
	}
	return &ClusterReplacedError{Endpoints: foreignEndpoints}
}

// isClusterUnavailable reports whether endpoints accept a connection and then fail a read with ErrUnavailable.
func (c *callerCache) isClusterUnavailable(ctx context.Context, endpoints []string) bool {
	client, err := c.connectEndpoints(ctx, survivorReadTimeout, endpoints...)
	if err != nil {
		return false
	}
	_, err = client.Read(ctx, quire.Reads{})
	_ = client.Close()
	return errors.Is(err, quire.ErrUnavailable)
}

func (c *callerCache) connectEndpoints(ctx context.Context, timeout time.Duration, endpoints ...string) (*quire.Client, error) {
	config := c.config
	config.Endpoints, config.Timeout = endpoints, timeout
	return quire.Connect(ctx, config)
}
