package certifier

import (
	"strings"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/ordering/certifier/pintable"
)

// A hold is an entry of the pin table that keeps no version readable. While it exists, sweeps skip the chunks that were
// uploaded before its creation, which include those of its version. See journal/backup-holds.md.
const (
	// HoldPinPrefix starts the id of a hold. Its use requires release.ClusterVersion7.
	HoldPinPrefix = "hold/"
	// Every heartbeat reply lists the holds.
	maxHoldCount      = 64
	maxOwnerHoldCount = 16
)

func isHoldID(id string) bool { return strings.HasPrefix(id, HoldPinPrefix) }

// renewHold never creates a hold, since a sweep may have followed its end.
func (s *state) renewHold(renewed *pintable.Pin) error {
	previous := s.pins.FindPin(renewed.ID)
	if previous == nil || !previous.IsHold() || previous.Version != renewed.Version {
		return errcode.New(errcode.SnapshotTooOld, "the hold of version %d has ended", renewed.Version)
	}
	renewed.EpochBound = previous.EpochBound
	s.pins.SetPin(renewed)
	s.publishHolds()
	return nil
}

// createHold requires that the version of hold is readable, so that each scan that has ended has marked its chunks.
func (s *state) createHold(hold *pintable.Pin) error {
	totalCount, ownerCount := 0, 0
	for _, other := range s.pins.ListPins(HoldPinPrefix) {
		if totalCount++; other.Owner == hold.Owner {
			ownerCount++
		}
	}
	if totalCount >= maxHoldCount || ownerCount >= maxOwnerHoldCount {
		return errcode.New(errcode.TooLarge, "the cluster has %d holds of backups and principal %s has %d; the limits are %d and %d",
			totalCount, hold.Owner, ownerCount, maxHoldCount, maxOwnerHoldCount)
	}
	hold.EpochBound = s.Watermarks.LogTimeMs/millisecondsPerLeaseEpoch + 1
	s.pins.SetPin(hold)
	s.publishHolds()
	return nil
}

// publishHolds must follow each change of a hold.
func (s *state) publishHolds() {
	var holds []*topologypb.Pin
	for id, hold := range s.pins.ListPins(HoldPinPrefix) {
		holds = append(holds, &topologypb.Pin{Id: id, Version: hold.Version, ExpiresAtMs: hold.ExpiresAtMs, EpochBound: hold.EpochBound})
	}
	s.Watermarks.Holds = holds
}
