package shard

import (
	"context"
	"math"
	"time"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/lifetime"
)

// A restarted replica is current once it reaches a fresh version within maxCurrentLag. After maxCatchUpRoundCount
// fresh versions, the usual localTimeout decides.
const (
	maxCurrentLag        = 20 * time.Millisecond
	maxCatchUpRoundCount = 50
)

// AvoidLocalUntilCurrent makes reads prefer other replicas while the local one applies the commits that it
// missed before a restart. Each of them would otherwise wait for up to localTimeout.
func (r *Router) AvoidLocalUntilCurrent(tasks *lifetime.Group, readFreshVersion func(context.Context) (keyspace.Version, error)) {
	r.missedVersion.Store(math.MaxUint64)
	tasks.Start(func(ctx context.Context) {
		for range maxCatchUpRoundCount {
			version, err := readFreshVersion(ctx)
			if r.missedVersion.Store(version); err != nil || r.local.reachVersion(ctx, version, maxCurrentLag) {
				return
			}
		}
	})
}
