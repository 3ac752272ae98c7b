package certifier

import (
	"math/rand/v2"
	"testing"

	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/ordering/certifier/certifierpb"
)

// The holds outgrow both the summary and maxLeaseHoldCount.
func TestSweptEpochsStayExpiredAndRenewedOnesDoNotExpire(t *testing.T) {
	const leaseSeconds, secondCount = 5, 3 * maxLeaseHoldCount
	random := rand.New(rand.NewPCG(1, 2))
	s := &state{State: &certifierpb.State{Watermarks: &topologypb.Watermarks{}}, settings: &topologypb.Settings{UploadLeaseMs: leaseSeconds * 1000}}
	marks, maxHoldCount := s.Watermarks, 0
	var isSwept [secondCount]bool
	var renewedUntilMs [secondCount]uint64
	for second := range uint64(secondCount) {
		marks.LogTimeMs = second * 1000
		s.removeExpiredLeaseHolds()
		s.advanceLeaseFloors()
		for _, epoch := range []uint64{second - random.Uint64N(min(second+1, leaseSeconds)), random.Uint64N(second + 1)} {
			hold := &certifierpb.HoldLease{Epoch: epoch, TtlMs: []uint64{3000, secondCount * 1000, secondCount * 1000}[random.IntN(3)], IsExact: true}
			if s.holdLease(hold) == nil {
				renewedUntilMs[epoch] = max(renewedUntilMs[epoch], s.getExpiry(hold.TtlMs))
			}
		}
		if second%53 != 0 {
			continue
		}
		maxHoldCount = max(maxHoldCount, len(s.LeaseHolds))
		for epoch := range second + 1 {
			isSwept[epoch] = isSwept[epoch] || topology.IsLeaseExpired(marks, epoch)
			isLeased := renewedUntilMs[epoch] > marks.LogTimeMs || epoch+leaseSeconds >= second
			if isExpired := s.isLeaseExpired(epoch); isSwept[epoch] && !isExpired || isLeased && isExpired {
				t.Fatalf("at second %d, epoch %d has isExpired %v, isSwept %v and isLeased %v", second, epoch, isExpired, isSwept[epoch], isLeased)
			}
		}
		if len(marks.HeldEpochs) > 2*maxHeldIntervalCount {
			t.Fatalf("the summary has %d bounds, expected at most %d", len(marks.HeldEpochs), 2*maxHeldIntervalCount)
		}
	}
	if maxHoldCount < maxLeaseHoldCount {
		t.Errorf("there were at most %d holds, expected at least %d", maxHoldCount, maxLeaseHoldCount)
	}
}

func TestHoldOfAnEarlierReleaseAlsoProtectsLaterEpochs(t *testing.T) {
	for _, isExact := range []bool{false, true} {
		voter := newTestVoter(t, newShortSettings())
		requireNoError(t, voter.applyCommand(&certifierpb.HoldLease{TtlMs: 60_000, IsExact: isExact}))
		voter.advanceSeconds(30)
		requireEqual(t, "expiry of a later epoch", voter.state.isLeaseExpired(3), isExact)
		requireEqual(t, "its published expiry", topology.IsLeaseExpired(voter.GetWatermarks(), 3), isExact)
	}
}

func TestUploadsThatMissedACheckGetNoDecision(t *testing.T) {
	voter := newTestVoter(t, &topologypb.Settings{})
	next := voter.GetMap().CloneVT()
	next.Epoch++
	next.UploadChecks = []*topologypb.UploadCheck{{LeaseEpoch: 3, StartMs: 5000}}
	requireNoError(t, voter.applyCommand(&certifierpb.SetMap{Map: next}))
	commitUpload := func(sequence, leaseEpoch, checkedEpoch uint64) Status {
		record := newGeneratedRecord(1, sequence)
		record.HasUploads, record.OldestLeaseEpoch, record.LaterLeaseEpochs, record.CheckedLeaseEpoch = true, leaseEpoch, []uint64{4}, checkedEpoch
		return voter.applyRecord(record).Status
	}
	requireEqual(t, "status before the start of the check", commitUpload(1, 2, 0), StatusCommitted)
	voter.advanceSeconds(5)
	requireEqual(t, "published epoch", voter.GetWatermarks().CheckedLeaseEpoch, 3)
	requireEqual(t, "status without a check", commitUpload(2, 2, 0), StatusUncheckedUpload)
	requireEqual(t, "status with an earlier check", commitUpload(2, 1, 2), StatusUncheckedUpload)
	requireEqual(t, "status of the checked resend", commitUpload(2, 2, 3), StatusCommitted)
	requireEqual(t, "status of a later upload", commitUpload(3, 3, 0), StatusCommitted)
}
