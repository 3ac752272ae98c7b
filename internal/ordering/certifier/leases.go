package certifier

import (
	"cmp"
	"slices"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/ordering/certifier/certifierpb"
)

// The uploads of an epoch can commit if it is at or above the lease floor, and either at or above the unheld
// lease floor or covered by a hold. An epoch that has lost that status never regains it.

// maxHeldIntervalCount bounds Watermarks.HeldEpochs, which every heartbeat carries.
const maxHeldIntervalCount = 64

// findLeaseHold returns the index of the hold that covers epoch, or else that of the first later hold.
func (s *state) findLeaseHold(epoch uint64) (index int, isHeld bool) {
	return slices.BinarySearchFunc(s.LeaseHolds, epoch, func(hold *certifierpb.LeaseHold, epoch uint64) int {
		return cmp.Compare(min(max(epoch, hold.Epoch), hold.Epoch+hold.LaterEpochCount), epoch)
	})
}

func (s *state) isLeaseExpired(epoch uint64) bool {
	if marks := s.Watermarks; epoch < marks.LeaseFloor || epoch >= marks.UnheldLeaseFloor {
		return epoch < marks.LeaseFloor
	}
	_, isHeld := s.findLeaseHold(epoch)
	return !isHeld
}

// holdLease refuses no hold for the number of others. A full list joins it with an adjacent one, which
// only delays the collection of abandoned uploads.
func (s *state) holdLease(command *certifierpb.HoldLease) error {
	epoch, expiry := command.GetEpoch(), s.getExpiry(command.GetTtlMs())
	index, isRenewal := s.findLeaseHold(epoch)
	switch isFull := len(s.LeaseHolds) >= maxLeaseHoldCount; {
	case s.isLeaseExpired(epoch):
		return errcode.New(errcode.UploadExpired, "the lease of epoch %d has expired", epoch)
	case isRenewal:
		s.LeaseHolds[index].ExpiresAtMs = max(s.LeaseHolds[index].ExpiresAtMs, expiry)
	case isFull && s.isLegacyEntry:
		return errcode.New(errcode.Overloaded, "the cluster has %d lease holds, which is the limit", len(s.LeaseHolds))
	case !isFull || !s.extendLeaseHold(s.LeaseHolds[max(index-1, 0)], command):
		s.LeaseHolds = slices.Insert(s.LeaseHolds, index, &certifierpb.LeaseHold{Epoch: epoch, ExpiresAtMs: expiry})
	}
	s.HasExactLeaseHolds = s.HasExactLeaseHolds || command.GetIsExact()
	return nil
}

// extendLeaseHold makes hold cover the epoch of command too, unless it would then cover an expired epoch. So
// a full list grows by at most one hold in each lease period.
func (s *state) extendLeaseHold(hold *certifierpb.LeaseHold, command *certifierpb.HoldLease) bool {
	lastEpoch := hold.Epoch + hold.LaterEpochCount
	if lastEpoch+1 < s.Watermarks.UnheldLeaseFloor {
		return false
	}
	hold.Epoch, hold.ExpiresAtMs = min(hold.Epoch, command.GetEpoch()), max(hold.ExpiresAtMs, s.getExpiry(command.GetTtlMs()))
	if command.GetIsExact() {
		hold.LaterEpochCount = max(lastEpoch, command.GetEpoch()) - hold.Epoch
	}
	return true
}

func (s *state) removeExpiredLeaseHolds() {
	s.LeaseHolds = slices.DeleteFunc(s.LeaseHolds, func(hold *certifierpb.LeaseHold) bool { return hold.ExpiresAtMs <= s.Watermarks.LogTimeMs })
}

func (s *state) advanceLeaseFloors() {
	marks, now := s.Watermarks, s.Watermarks.LogTimeMs
	floor := (now - min(now, s.settings.UploadLeaseMs)) / millisecondsPerLeaseEpoch
	if s.HasExactLeaseHolds && floor > marks.UnheldLeaseFloor {
		// The holds below the floor can only end, so the summary stays a superset until the next advance.
		marks.UnheldLeaseFloor, marks.HeldEpochs = floor, summarizeLeaseHolds(s.LeaseHolds, floor)
	}
	if len(s.LeaseHolds) > 0 {
		floor = min(floor, s.LeaseHolds[0].Epoch)
	}
	marks.LeaseFloor = max(marks.LeaseFloor, floor)
}

// summarizeLeaseHolds returns a topology.EpochSet with every held epoch below floor. It fills the shortest gaps
// to stay within maxHeldIntervalCount.
func summarizeLeaseHolds(holds []*certifierpb.LeaseHold, floor uint64) (bounds []uint64) {
	for maxGap := uint64(0); ; maxGap, bounds = 2*maxGap+1, bounds[:0] {
		for _, hold := range holds {
			if hold.Epoch >= floor {
				break
			}
			end := min(hold.Epoch+hold.LaterEpochCount+1, floor)
			if last := len(bounds) - 1; last > 0 && hold.Epoch-bounds[last] <= maxGap {
				bounds[last] = end
			} else {
				bounds = append(bounds, hold.Epoch, end)
			}
		}
		if len(bounds) <= 2*maxHeldIntervalCount {
			return bounds
		}
	}
}
