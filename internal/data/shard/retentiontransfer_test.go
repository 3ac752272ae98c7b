package shard

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/data/retention"
	"github.com/palisade-docs/quire/internal/data/shard/shardpb"
	"github.com/palisade-docs/quire/internal/data/shard/store"
	"github.com/palisade-docs/quire/internal/storage/throttle"
)

// The transfer takes several times probeTimeout. Meanwhile the reported version holds the feed floor.
func TestNewReplicaCopiesALargeRetentionTableInPages(t *testing.T) {
	runCluster(t, 2, []shardSpec{newShard("", 1)}, func(t *testing.T, c *testCluster) {
		const purgeCount, bytesPerSecond = 2000, 100 << 10
		c.options.TransferPageBytes = 32 << 10
		c.startNode(1, c.stopNode(1))
		purges := make([]object.Mutation, purgeCount)
		for index := range purges {
			purges[index].Key = fmt.Sprintf("%s%04d/%s", keyspace.PurgePrefix, index, strings.Repeat("x", 500))
		}
		c.commit(purges...)
		version := c.fillAndTruncate(10)
		c.background = throttle.NewLimiter(bytesPerSecond / reseedRateFactor)
		// This uses up the limiter's burst.
		if err := c.background.WaitForBytes(t.Context(), 4<<20); err != nil {
			t.Fatal(err)
		}
		c.startNode(2, c.cutPower(2))
		var sentBytes atomic.Int64
		c.Network.SetTap(func(_, _ string, _ uint64, data []byte) { sentBytes.Add(int64(len(data))) })
		c.setShards(newShard("", 1, 2))
		time.Sleep(probeTimeout)
		if held, report := c.getReport(2); len(held) > 0 || report.DurableVersion != version {
			t.Errorf("during the transfer the replica holds %v at version %d, expected no range at version %d", held, report.DurableVersion, version)
		}
		if byteCount := sentBytes.Load(); byteCount > 2*bytesPerSecond*int64(probeTimeout/time.Second) {
			t.Errorf("%d bytes were sent within %v, expected pages at %d bytes per second", byteCount, probeTimeout, bytesPerSecond)
		}
		c.put("later", "value")
		c.waitUntilConverged()
		if count := len(c.replicas[2].retentions.Encode().GetPurges()); count != purgeCount || c.replicas[1].getExportedTable() != nil {
			t.Errorf("the new replica has %d of %d purges, or the source has kept its snapshot", count, purgeCount)
		}
		c.checkReplica(2, c.log.getVersion(), keyspace.FullRange)
	})
}

func TestNewReplicaCopiesTheHorizonsOfManyRulesInSeveralResponses(t *testing.T) {
	runCluster(t, 2, []shardSpec{newShard("", 1)}, func(t *testing.T, c *testCluster) {
		const ruleCount, prefixBytes, maxResponseBytes = 2500, 200, 300 << 10
		// The receiver copies the rows after each savedPageCount pages of keys, so all keys must fit into those.
		c.options.TransferPageBytes = 32 << 10
		c.startNode(1, c.stopNode(1))
		descriptor := (&object.Descriptor{Metadata: retention.FormatRuleMetadata(3_600_000)}).Append(nil)
		rules, writes := make([]object.Mutation, ruleCount), make([]object.Mutation, ruleCount)
		for index := range rules {
			prefix := fmt.Sprintf("%0*d/", prefixBytes, index)
			rules[index], writes[index] = object.Mutation{Key: keyspace.RetentionRulePrefix + prefix, Descriptor: descriptor}, object.Mutation{Key: prefix + "key", Descriptor: descriptor}
		}
		c.commit(rules...)
		c.commit(writes...)
		version := c.fillAndTruncate(10)
		for _, part := range c.replicas[1].retentions.SplitByRules(keyspace.FullRange) {
			if response := (&shardpb.ExportResponse{Horizons: c.replicas[1].retentions.ExportHorizons(part)}); response.SizeVT() > maxResponseBytes {
				t.Errorf("the horizons of a part have %d bytes, expected at most %d", response.SizeVT(), maxResponseBytes)
			}
		}
		source := c.replicas[1]
		exportMethod.Handle(c.Environments[1].Server, func(ctx context.Context, request *shardpb.ExportRequest) (*shardpb.ExportResponse, error) {
			response, err := source.handleExport(ctx, request)
			if byteCount := response.SizeVT(); byteCount > maxResponseBytes {
				t.Errorf("a response to the new replica has %d bytes, expected at most %d", byteCount, maxResponseBytes)
			}
			return response, err
		})
		c.setShards(newShard("", 1, 2))
		c.waitUntilConverged()
		rowCount := 0
		err := c.replicas[2].store.GetRows().ScanRows(store.RowSelection{Range: keyspace.NewPrefixRange("0"), Through: version}, func(object.Entry) string {
			rowCount++
			return ""
		})
		if err != nil || rowCount != ruleCount {
			t.Errorf("the new replica has %d rows (error %v), expected %d", rowCount, err, ruleCount)
		}
	})
}

func TestReplicaWithoutRangesDoesNotCallAVersionTooOld(t *testing.T) {
	runCluster(t, 2, []shardSpec{newShard("", 1)}, func(t *testing.T, c *testCluster) {
		oldVersion, floor := c.put("a", "old"), c.put("a", "new")
		c.updateWatermarks(func(marks *topologypb.Watermarks) { marks.ReadFloor = floor })
		c.waitUntilConverged()
		for id, expected := range map[topology.NodeID]errcode.Code{1: errcode.SnapshotTooOld, 2: errcode.Unavailable} {
			if err := c.replicas[id].getEntries(oldVersion, HistoryScope{}, newEntries([]string{"a"})); !errcode.Has(err, expected) {
				t.Errorf("node %d returned %v, expected %v", id, err, expected)
			}
		}
	})
}
