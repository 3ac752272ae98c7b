package lease

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/palisade-docs/quire/internal/base/keyspace"
)

// newInterleavedRequest returns a request whose ranges lie between those of every other id.
func newInterleavedRequest(id ID) RangeRequest {
	var ranges []keyspace.Range
	for folder := range MaxRangeCount {
		ranges = append(ranges, keyspace.NewPrefixRange(fmt.Sprintf("acme/%d/%d/", folder, id)))
	}
	set := keyspace.NewRangeSet(ranges...)
	return RangeRequest{ID: id, Owner: "acme", Kind: KindShort, Protected: set, Writes: set, Term: MaxTerm}
}

func TestAdvanceDefersTheLeasesOfACostlyOwner(t *testing.T) {
	const leaseCount, otherID = 64, 1000
	var queue RangeQueue
	now := time.Unix(0, 0)
	for id := range ID(leaseCount) {
		queue.AddRequest(newInterleavedRequest(id+1), now)
	}
	queue.AddRequest(RangeRequest{ID: otherID, Owner: "beta", Writes: parseKeys("b"), Term: MaxTerm}, now)
	effects := queue.Advance(now)
	granted := effects.Granted
	if pairCount := len(granted) * (len(granted) - 1) / 2; pairCount*MaxRangeCount > maxOwnerStepCount || !slices.Contains(granted, otherID) {
		t.Fatalf("the first Advance granted %v, expected lease %d and only those of acme that fit its budget", granted, otherID)
	}
	for effects.NextExpiry.Equal(now) {
		if effects = queue.Advance(now); len(effects.Granted) == 0 {
			t.Fatal("Advance is due at once, but grants nothing")
		}
		granted = append(granted, effects.Granted...)
	}
	if len(granted) != leaseCount+1 {
		t.Errorf("%d leases were granted, expected %d", len(granted), leaseCount+1)
	}
}

func TestBlockedHoldersAreNotComparedAgain(t *testing.T) {
	const leaseCount, lastID = 48, 1000
	var queue RangeQueue
	now := time.Unix(0, 0)
	advanceUntilIdle := func() {
		for range leaseCount {
			if queue.Advance(now).NextExpiry.After(now) {
				return
			}
		}
		t.Fatalf("Advance is still due after %d calls", leaseCount)
	}
	for id := range ID(leaseCount) {
		queue.AddRequest(newInterleavedRequest(id+1), now)
	}
	advanceUntilIdle()
	queue.AddRequest(RangeRequest{ID: lastID, Protected: parseKeys("z"), Term: MaxTerm}, now)
	advanceUntilIdle()
	for id := range ID(leaseCount) {
		queue.AddRequest(RangeRequest{ID: id + 1, Writes: parseKeys("z")}, now)
	}
	advanceUntilIdle()
}

func TestRecordThatIsCostlyToCheckGetsALease(t *testing.T) {
	const holderCount, formerID, recordID = 256, 1000, 1001
	var queue RangeQueue
	now := time.Unix(0, 0)
	for id := range ID(holderCount) {
		queue.AddRequest(RangeRequest{ID: id + 1, Protected: parseKeys("a"), Term: MaxTerm}, now)
	}
	queue.AddRequest(RangeRequest{ID: formerID, Protected: parseKeys("b"), Term: MaxTerm}, now)
	queue.Advance(now)
	queue.EndLease(formerID, now)
	writeKeys := slices.Values(slices.Repeat([]string{"b"}, 2*maxRecordStepCount/holderCount))
	gate := queue.BuildGate()
	if gate.AdmitRecord(0, writeKeys) {
		t.Error("each key of the record was compared with each holder")
	}
	queue.AddRequest(RangeRequest{ID: recordID, Writes: parseKeys("b"), Term: MaxTerm}, now)
	granted := queue.Advance(now).Granted
	if gate = queue.BuildGate(); !slices.Equal(granted, []ID{recordID}) || !gate.AdmitRecord(recordID, writeKeys) {
		t.Errorf("Advance granted %v, expected that lease %d admits the record", granted, recordID)
	}
}
