package certifier

import (
	"cmp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/ordering/certifier/certifierpb"
)

// Limits of pins and lease holds. A command that would exceed a count is refused as overloaded.
const (
	MaxPinCount       = 1024
	MaxPinIDBytes     = 256
	MaxLeaseHoldCount = 4096
	// MaxTTLMs caps the ttl_ms of a command.
	MaxTTLMs = 24 * 60 * 60 * 1000
)

// applyCommand returns an *errcode.Error, and changes nothing, if the command is refused.
func (s *state) applyCommand(payload []byte) error {
	var command certifierpb.Command
	if err := command.UnmarshalVT(payload); err != nil {
		return errcode.New(errcode.InvalidArgument, "command of %d bytes is malformed: %v", len(payload), err)
	}
	switch kind := command.Kind.(type) {
	case *certifierpb.Command_Tick:
	case *certifierpb.Command_SetMap:
		return s.setMap(kind.SetMap)
	case *certifierpb.Command_SetFeedFloor:
		s.Watermarks.FeedFloor = max(s.Watermarks.FeedFloor, min(kind.SetFeedFloor.GetVersion(), s.Watermarks.Version))
	case *certifierpb.Command_SetPin:
		return s.setPin(kind.SetPin)
	case *certifierpb.Command_RemovePin:
		s.removePins(func(pin *topologypb.Pin) bool { return pin.Id == kind.RemovePin.GetId() })
	case *certifierpb.Command_HoldLease:
		return s.holdLease(kind.HoldLease)
	default:
		return errcode.New(errcode.InvalidArgument, "command of %d bytes has no known kind", len(payload))
	}
	return nil
}

func (s *state) setMap(command *certifierpb.SetMap) error {
	if expectedEpoch := s.Map.GetEpoch() + 1; command.GetMap().GetEpoch() != expectedEpoch {
		return errcode.New(errcode.InvalidArgument, "map has epoch %d, expected %d", command.GetMap().GetEpoch(), expectedEpoch)
	}
	clusterMap, err := topology.ApplyMapEdits(s.Map, command.Map, command.Edits)
	if err != nil {
		return errcode.New(errcode.InvalidArgument, "%v", err)
	}
	s.Map = clusterMap
	*s = newState(s.State)
	return nil
}

func (s *state) getExpiry(ttlMs uint64) uint64 { return s.Watermarks.LogTimeMs + min(ttlMs, MaxTTLMs) }

func (s *state) setPin(command *certifierpb.SetPin) error {
	marks, id, version := s.Watermarks, command.GetId(), command.GetVersion()
	keyRange := keyspace.FullRange
	if command.GetRange() != nil {
		keyRange = topology.DecodeRange(command.Range)
	}
	coversPin := func(pin *topologypb.Pin) bool {
		return pin.Version <= version && topology.DecodeRange(pin.Range).Covers(keyRange)
	}
	index, isRenewal := slices.BinarySearchFunc(marks.Pins, id, func(pin *topologypb.Pin, id string) int { return strings.Compare(pin.Id, id) })
	switch {
	case id == "" || len(id) > MaxPinIDBytes || !utf8.ValidString(id):
		return errcode.New(errcode.InvalidArgument, "pin id %.40q is not 1 to %d bytes of UTF-8", id, MaxPinIDBytes)
	case max(len(keyRange.Start), len(keyRange.End)) > keyspace.MaxKeyBytes+1:
		return errcode.New(errcode.InvalidArgument, "pin range has a bound longer than %d bytes", keyspace.MaxKeyBytes+1)
	case version > marks.Version:
		return errcode.New(errcode.InvalidArgument, "pin version %d is above the current version %d", version, marks.Version)
	case version < marks.ReadFloor && !slices.ContainsFunc(marks.Pins, coversPin):
		err := errcode.New(errcode.SnapshotTooOld, "pin version %d is below the read floor %d", version, marks.ReadFloor)
		err.OldestVersion = marks.ReadFloor
		return err
	case !isRenewal && len(marks.Pins) >= MaxPinCount:
		return errcode.New(errcode.Overloaded, "the cluster has %d pins, which is the limit", len(marks.Pins))
	}
	pin := &topologypb.Pin{Id: id, Version: version, Range: topology.EncodeRange(keyRange), ExpiresAtMs: s.getExpiry(command.TtlMs)}
	following := marks.Pins[index:]
	if isRenewal {
		following = following[1:]
	}
	marks.Pins = slices.Concat(marks.Pins[:index], []*topologypb.Pin{pin}, following)
	return nil
}

func (s *state) removePins(shouldRemove func(*topologypb.Pin) bool) {
	if marks := s.Watermarks; slices.ContainsFunc(marks.Pins, shouldRemove) {
		marks.Pins = slices.DeleteFunc(slices.Clone(marks.Pins), shouldRemove)
	}
}

func (s *state) holdLease(command *certifierpb.HoldLease) error {
	epoch, expiry := command.GetEpoch(), s.getExpiry(command.GetTtlMs())
	index, isRenewal := slices.BinarySearchFunc(s.LeaseHolds, epoch, func(hold *certifierpb.LeaseHold, epoch uint64) int { return cmp.Compare(hold.Epoch, epoch) })
	switch {
	case epoch < s.Watermarks.LeaseFloor:
		return errcode.New(errcode.UploadExpired, "lease epoch %d is below the lease floor %d", epoch, s.Watermarks.LeaseFloor)
	case isRenewal:
		s.LeaseHolds[index].ExpiresAtMs = max(s.LeaseHolds[index].ExpiresAtMs, expiry)
	case len(s.LeaseHolds) >= MaxLeaseHoldCount:
		return errcode.New(errcode.Overloaded, "the cluster has %d lease holds, which is the limit", len(s.LeaseHolds))
	default:
		s.LeaseHolds = slices.Insert(s.LeaseHolds, index, &certifierpb.LeaseHold{Epoch: epoch, ExpiresAtMs: expiry})
	}
	return nil
}
