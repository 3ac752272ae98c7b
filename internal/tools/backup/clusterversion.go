package backup

import (
	"context"
	"time"

	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/base/release"
)

// A node learns of a finalization by its next heartbeat, which may follow the return of `finalize-upgrade`.
const (
	clusterVersionTimeout      = 2 * time.Second
	clusterVersionPollInterval = 100 * time.Millisecond
)

// waitForClusterVersion reports whether a node has the cluster version minimum within clusterVersionTimeout.
func (r *restorer) waitForClusterVersion(ctx context.Context, minimum release.ClusterVersion) (isActive bool, err error) {
	for deadline := time.Now().Add(clusterVersionTimeout); ; {
		switch list, err := r.client.ListRestoreFences(ctx); {
		case err != nil:
			return false, err
		case list.ClusterVersion >= uint32(minimum):
			return true, nil
		case time.Now().After(deadline):
			return false, nil
		case !lifetime.Sleep(ctx, clusterVersionPollInterval):
			return false, ctx.Err()
		}
	}
}
