package retention

import (
	"fmt"
	"strings"
	"testing"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/data/retention/retentionpb"
)

func TestBusyTenantsLeaveErasureMemoryForOthers(t *testing.T) {
	var table Table
	for tenantIndex := range 50 {
		key, admittedCount := fmt.Sprintf("tenant%d/%s", tenantIndex, strings.Repeat("k", 800)), uint64(0)
		for CheckErasureMemory(&retentionpb.Table{ErasureBytes: table.GetErasureBytes(), TenantErasureBytes: table.GetTenantErasureBytes(key)}, CountErasureBytes(key)) == nil {
			admittedCount++
			table.erasures.addErasure(keyspace.NewErasure(key, admittedCount), Horizon{TimeMs: 1})
		}
		if admittedCount < 50 || table.GetErasureBytes() > maxErasureBytes {
			t.Fatalf("tenant %d added %d erasures, and all take %d bytes", tenantIndex, admittedCount, table.GetErasureBytes())
		}
	}
	if table.ReplaceRules(nil); table.GetErasureBytes() != 0 || len(table.erasures.bytesByTenant) != 0 {
		t.Errorf("an empty table counts %d bytes and %d tenants", table.GetErasureBytes(), len(table.erasures.bytesByTenant))
	}
}

func TestErasedRangesAreBounded(t *testing.T) {
	var erasures erasureSet
	formatKey := func(index int) string { return fmt.Sprintf("acme/%05d", index) }
	for index := range maxErasedRangeCount {
		erasures.addErasure(keyspace.NewErasure(formatKey(index), 1), Horizon{})
		erasures.addErasure(keyspace.NewErasure(formatKey(index), 2), Horizon{})
	}
	if ranges := erasures.listRanges(keyspace.FullRange); len(ranges) != maxErasedRangeCount {
		t.Errorf("got %d ranges, expected one for each of %d keys", len(ranges), maxErasedRangeCount)
	}
	const lastIndex = 3 * maxErasedRangeCount
	for index := maxErasedRangeCount; index <= lastIndex; index++ {
		erasures.addErasure(keyspace.NewErasure(formatKey(index), 1), Horizon{})
	}
	expected := keyspace.RangeSet{{Start: formatKey(0), End: keyspace.GetSuccessor(formatKey(lastIndex))}}
	if ranges := erasures.listRanges(keyspace.FullRange); !ranges.IsEqual(expected) {
		t.Errorf("got %d ranges, expected only %v", len(ranges), expected)
	}
}

func TestOverrunOfOneTenantLeavesAShareForOthers(t *testing.T) {
	const overrunBytes = maxErasureBytes + 16<<20
	addedBytes := CountErasureBytes("beta/a")
	if err := CheckErasureMemory(&retentionpb.Table{ErasureBytes: overrunBytes}, addedBytes); err != nil {
		t.Errorf("the first erasure of a tenant returned %v", err)
	}
	for _, table := range []*retentionpb.Table{{ErasureBytes: overrunBytes, TenantErasureBytes: minErasureShareBytes}, {ErasureBytes: 2 * maxErasureBytes}} {
		if CheckErasureMemory(table, addedBytes) == nil {
			t.Errorf("an erasure was admitted to %v", table)
		}
	}
}
