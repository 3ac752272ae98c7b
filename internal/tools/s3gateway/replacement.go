package s3gateway

import (
	"context"
	"errors"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/lifetime"
)

// replacementCheckInterval is also the timeout of each call of the check.
const replacementCheckInterval = 2 * time.Second

// ErrClusterReplaced is the result of Serve once another cluster serves the endpoints, as after a restore. Connect again.
var ErrClusterReplaced = errors.New("another cluster serves the endpoints")

// waitForReplacement returns false if ctx ends first.
func (c *callerCache) waitForReplacement(ctx context.Context) bool {
	for lifetime.Sleep(ctx, replacementCheckInterval) {
		readCtx, cancel := context.WithTimeout(ctx, replacementCheckInterval)
		_, err := c.root.Read(readCtx, quire.Reads{})
		if cancel(); err != nil && c.isClusterReplaced(ctx) {
			return true
		}
	}
	return false
}

// isClusterReplaced reports whether most of the configured endpoints belong to another cluster, and none to that of c.root.
func (c *callerCache) isClusterReplaced(ctx context.Context) bool {
	foreignCount := 0
	for _, endpoint := range c.config.Endpoints {
		config := c.config
		config.Endpoints, config.Timeout = []string{endpoint}, replacementCheckInterval
		client, err := quire.Connect(ctx, config)
		if err != nil {
			continue
		}
		if _ = client.Close(); client.GetClusterID() == c.root.GetClusterID() {
			return false
		}
		foreignCount++
	}
	return 2*foreignCount > len(c.config.Endpoints)
}
