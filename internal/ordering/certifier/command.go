package certifier

import (
	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/ordering/certifier/certifierpb"
)

const (
	// maxLeaseHoldCount bounds the epochs that are held separately.
	maxLeaseHoldCount = 4096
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
	case *certifierpb.Command_RaiseConflictFloor:
		s.KeyWindow.Floor = max(s.KeyWindow.Floor, min(kind.RaiseConflictFloor.GetVersion(), s.Watermarks.Version))
	case *certifierpb.Command_SetPin:
		return s.setPin(kind.SetPin)
	case *certifierpb.Command_RemovePin:
		s.removePin(kind.RemovePin.GetId())
	case *certifierpb.Command_HoldLease:
		return s.holdLease(kind.HoldLease)
	case *certifierpb.Command_ChangeTokens:
		var err error
		s.tokens, err = s.tokens.ApplyChange(kind.ChangeTokens, s.Map, s.Watermarks.CommitTimeMs)
		return err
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
	if gaps := clusterMap.VersionGaps; topology.GetLastGapEnd(clusterMap) > s.Watermarks.LastGapEnd && gaps[len(gaps)-1].DropsOutcomes {
		gap := gaps[len(gaps)-1]
		if gap.LastAssigned != s.Watermarks.Version {
			return errcode.New(errcode.InvalidArgument, "the store was empty at version %d, and is at version %d", gap.LastAssigned, s.Watermarks.Version)
		}
		s.ChosenIdFloor = gap.End
		s.resetClockSpans()
	}
	s.tokens = s.tokens.ApplyMapChange(s.Map, clusterMap)
	s.Map, s.settings = clusterMap, resolveSettings(clusterMap)
	s.Watermarks.LastGapEnd = topology.GetLastGapEnd(clusterMap)
	s.Watermarks.Version = max(s.Watermarks.Version, s.Watermarks.LastGapEnd)
	return nil
}

func (s *state) getExpiry(ttlMs uint64) uint64 { return s.Watermarks.LogTimeMs + min(ttlMs, MaxTTLMs) }
