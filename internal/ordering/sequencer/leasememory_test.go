package sequencer

import (
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/ordering/lease"
	"github.com/palisade-docs/quire/internal/ordering/sequencer/sequencerpb"
)

const testLeaseTableBytes = 32 << 20

func runWithLeaseTable(t *testing.T, test func(*testing.T, *leaseTable)) {
	synctest.Test(t, func(t *testing.T) {
		test(t, newLeaseTable(leaseMemoryDivisor*testLeaseTableBytes, func() keyspace.Version { return 1 }, func() {}))
	})
}

// newWritingRequest returns a request that writes rangeCount prefixes of about 1,000 bytes.
func newWritingRequest(id uint64, principal string, rangeCount int) *sequencerpb.LeaseRequest {
	var ranges keyspace.RangeSet
	for index := range rangeCount {
		ranges = append(ranges, keyspace.NewPrefixRange(fmt.Sprintf("%d/%0990d/", id, index)))
	}
	return &sequencerpb.LeaseRequest{Id: id, Principal: principal, Writes: topology.EncodeRangeSet(ranges), TermMs: 1000}
}

func TestLeasesOfAllPrincipalsShareOneMemoryLimit(t *testing.T) {
	const principalCount = 40
	for name, initialRangeCount := range map[string]int{"large leases": lease.MaxRangeCount, "extended leases": 1} {
		t.Run(name, func(t *testing.T) {
			runWithLeaseTable(t, func(t *testing.T, table *leaseTable) {
				for range 2 { // The second iteration needs the memory that the first has released.
					byteCount := 0
					for id := uint64(1); id <= principalCount; id++ {
						table.addRequest(newWritingRequest(id, fmt.Sprint(id), initialRangeCount))
						if request := newWritingRequest(id, fmt.Sprint(id), lease.MaxRangeCount); table.addRequest(request) != nil {
							byteCount += 2 * request.SizeVT()
						}
					}
					if byteCount > testLeaseTableBytes || byteCount < testLeaseTableBytes/2 {
						t.Errorf("the requests and their copies take %d bytes, expected %d to %d", byteCount, testLeaseTableBytes/2, testLeaseTableBytes)
					}
					if table.addRequest(newWritingRequest(principalCount+1, "beta", 1)) == nil {
						t.Error("the table refused one range of another principal")
					}
					for id := range lease.ID(principalCount + 1) {
						table.endLease(id + 1)
					}
				}
			})
		})
	}
}

func TestLeaseMemoryLimitAppliesToEachPrincipal(t *testing.T) {
	runWithLeaseTable(t, func(t *testing.T, table *leaseTable) {
		const requestCount = 100
		var isAdded bool
		for id := range uint64(requestCount) {
			isAdded = table.addRequest(newWritingRequest(id+1, "acme", lease.MaxRangeCount)) != nil
		}
		if isOtherAdded := table.addRequest(newWritingRequest(requestCount+1, "beta", lease.MaxRangeCount)) != nil; isAdded || !isOtherAdded {
			t.Errorf("isAdded is %t above the limit and %t for another principal", isAdded, isOtherAdded)
		}
	})
}

func TestLeaseDoesNotRetainTheBytesOfItsRequest(t *testing.T) {
	message := newWritingRequest(1, "acme", 1)
	request := decodeLeaseRequest(message)
	if clear(message.Writes[0].Start); request.Writes[0].Start[0] != '1' {
		t.Error("the lease shares the backing array of LeaseRequest.Writes")
	}
}

func TestBlockedRecordsLeaveRoomForTheLeaseOfATransaction(t *testing.T) {
	runWithLeaseTable(t, func(t *testing.T, table *leaseTable) {
		id := uint64(1)
		for table.addRequest(newWritingRequest(id, "acme", 1)) != nil {
			id++
		}
		request := newWritingRequest(id, "acme", 1)
		if request.Kind = uint32(lease.KindLong); table.addRequest(request) == nil {
			t.Errorf("the table refused a transaction after %d records of its principal", id-1)
		}
	})
}
