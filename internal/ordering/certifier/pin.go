package certifier

import (
	"iter"
	"strings"
	"unicode/utf8"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/ordering/certifier/certifierpb"
	"github.com/palisade-docs/quire/internal/ordering/certifier/pintable"
)

// Limits of pins. A pin without an owner belongs to the system, and no count limits it.
const (
	MaxPinIDBytes = 256
	// MaxOwnerPinCount limits the pins of one principal.
	MaxOwnerPinCount = 125_000
	// sharedPinCount bounds a voter's memory. While the cluster has that many pins, each principal is
	// limited to reservedPinCount.
	sharedPinCount   = 4 * MaxOwnerPinCount
	reservedPinCount = 1024
	// legacyPinCount limits all pins together in an entry of legacyEntryFormatVersion.
	legacyPinCount = 1024

	// maxExpiredPinCount bounds the pins that one entry removes. A late expiry only delays reclamation.
	maxExpiredPinCount = 2048
)

const (
	// CollectorPinID names the pin that exists while a collection marks chunks. A cycle replaces that of a leader that has died.
	CollectorPinID = "collector"
	// RevertPinPrefix starts the id of a pin that does not expire meanwhile, since that collection may precede the revert's commit.
	RevertPinPrefix      = "revert/"
	revertPinExtensionMs = 1000
)

func (s *state) removeExpiredPins() {
	for _, pin := range s.pins.RemoveExpiredPins(s.Watermarks.LogTimeMs, maxExpiredPinCount) {
		if strings.HasPrefix(pin.ID, RevertPinPrefix) && s.pins.HasPin(CollectorPinID) {
			extended := *pin
			extended.ExpiresAtMs = s.getExpiry(revertPinExtensionMs)
			s.pins.SetPin(&extended)
		} else if pin.IsHold() {
			s.publishHolds()
		}
	}
}

func (s *state) removePin(id string) {
	if s.pins.RemovePin(id); isHoldID(id) {
		s.publishHolds()
	}
}

func (s *state) setPin(command *certifierpb.SetPin) error {
	marks := s.Watermarks
	pin := &pintable.Pin{
		ID: command.GetId(), Owner: command.GetOwner(), Version: command.GetVersion(),
		Range: keyspace.FullRange, ExpiresAtMs: s.getExpiry(command.GetTtlMs()),
	}
	if command.GetRange() != nil {
		pin.Range = topology.DecodeRange(command.Range)
	}
	switch {
	case pin.ID == "" || len(pin.ID) > MaxPinIDBytes || !utf8.ValidString(pin.ID):
		return errcode.New(errcode.InvalidArgument, "pin id %.40q is not 1 to %d bytes of UTF-8", pin.ID, MaxPinIDBytes)
	case max(len(pin.Range.Start), len(pin.Range.End)) > keyspace.MaxKeyBytes+1:
		return errcode.New(errcode.InvalidArgument, "pin range has a bound longer than %d bytes", keyspace.MaxKeyBytes+1)
	case pin.Version > marks.Version:
		return errcode.New(errcode.InvalidArgument, "pin version %d is above the current version %d", pin.Version, marks.Version)
	case command.GetIsHoldRenewal() || isHoldID(pin.ID) && s.pins.HasPin(pin.ID):
		return s.renewHold(pin)
	case pin.Version < marks.ReadFloor && !s.pins.IsCovered(pin):
		err := errcode.New(errcode.SnapshotTooOld, "pin version %d is below the read floor %d", pin.Version, marks.ReadFloor)
		err.OldestVersion = marks.ReadFloor
		if s.pins.MayCoverSubrange(pin) {
			err.Message += errcode.PartialCoverageSuffix
		}
		return err
	case isHoldID(pin.ID):
		return s.createHold(pin)
	case !s.pins.HasPin(pin.ID):
		if err := s.checkPinLimit(pin.Owner); err != nil {
			return err
		}
	}
	s.pins.SetPin(pin)
	s.publishExtent(pin.GetExtent())
	return nil
}

// checkPinLimit returns an error if owner may not add a pin. Clients do not retry TooLarge.
func (s *state) checkPinLimit(owner string) error {
	ownerCount, totalCount := s.pins.GetOwnerCount(owner), s.pins.GetCount()
	switch {
	case s.isLegacyEntry && totalCount >= legacyPinCount:
		return errcode.New(errcode.Overloaded, "the cluster has %d pins, which is the limit", totalCount)
	case owner == "":
		return nil
	case ownerCount >= MaxOwnerPinCount:
		return errcode.New(errcode.TooLarge, "principal %s has %d pins, which is its limit; close snapshots, scans and downloads", owner, ownerCount)
	case ownerCount >= reservedPinCount && totalCount >= sharedPinCount:
		return errcode.New(errcode.TooLarge, "principal %s has %d pins, and its limit is %d while the cluster has %d or more; close snapshots, scans and downloads",
			owner, ownerCount, reservedPinCount, sharedPinCount)
	}
	return nil
}

func encodePins(pins iter.Seq2[string, *pintable.Pin]) (messages []*topologypb.Pin) {
	for id, pin := range pins {
		messages = append(messages, &topologypb.Pin{
			Id: id, Owner: pin.Owner, Version: pin.Version, Range: topology.EncodeRange(pin.Range), ExpiresAtMs: pin.ExpiresAtMs, EpochBound: pin.EpochBound,
		})
	}
	return messages
}

func decodePins(messages []*topologypb.Pin) *pintable.Table {
	table := pintable.New()
	for _, message := range messages {
		table.SetPin(&pintable.Pin{
			ID: message.Id, Owner: message.Owner, Version: message.Version, Range: topology.DecodeRange(message.Range), ExpiresAtMs: message.ExpiresAtMs,
			EpochBound: message.EpochBound,
		})
	}
	return table
}
