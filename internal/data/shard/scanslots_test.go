package shard

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/data/retention/retentionpb"
	"github.com/palisade-docs/quire/internal/data/shard/shardpb"
)

func TestScansOfABusyTenantWaitAndOthersRun(t *testing.T) {
	runCluster(t, 1, []shardSpec{newShard("", 1)}, func(t *testing.T, c *testCluster) {
		version, replica := c.put("acme/a", "text"), c.routers[1].local
		hasTimedOut := func(call func(context.Context) error) bool {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			return errors.Is(call(ctx), context.DeadlineExceeded)
		}
		for isShareFull := false; !isShareFull; {
			isShareFull = hasTimedOut(func(ctx context.Context) error { _, err := replica.acquireScanSlot(ctx, "acme/"); return err })
		}
		for prefix, expectsWait := range map[string]bool{"acme/": true, "beta/": false} {
			keyRange := keyspace.NewPrefixRange(prefix)
			hasQueryWaited := hasTimedOut(func(ctx context.Context) error {
				_, err := replica.retained.handleQuery(ctx, &retentionpb.Query{Range: topology.EncodeRange(keyRange), Through: version})
				return err
			})
			hasSumWaited := hasTimedOut(func(ctx context.Context) error {
				_, err := replica.handleSumUsage(ctx, &shardpb.UsageRequest{Version: version, Start: []byte(keyRange.Start), End: []byte(keyRange.End)})
				return err
			})
			if hasQueryWaited != expectsWait || hasSumWaited != expectsWait {
				t.Errorf("for %s hasQueryWaited is %t and hasSumWaited is %t, expected %t", prefix, hasQueryWaited, hasSumWaited, expectsWait)
			}
		}
	})
}
