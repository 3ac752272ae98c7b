package sequencer

import (
	"encoding/binary"

	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/ordering/certifier"
	"github.com/palisade-docs/quire/internal/ordering/sequencer/sequencerpb"
	"github.com/palisade-docs/quire/internal/rpc/transport"
)

var (
	certifyMethod      = transport.NewMethod[sequencerpb.ProposeRequest, sequencerpb.ProposeResponse]("sequencer.Certify", transport.LaneCommit)
	awaitRecordMethod  = transport.NewMethod[sequencerpb.ProposeRequest, sequencerpb.ProposeResponse]("sequencer.AwaitRecord", transport.LaneCommit).AsLongPoll()
	awaitFolderMethod  = transport.NewMethod[sequencerpb.FolderRequest, sequencerpb.Position]("sequencer.AwaitFolder", transport.LaneCommit).AsLongPoll()
	commandMethod      = transport.NewMethod[sequencerpb.ProposeRequest, sequencerpb.ProposeResponse]("sequencer.Command", transport.LaneCommit)
	readPositionMethod = transport.NewMethod[sequencerpb.ReadPositionRequest, sequencerpb.Position]("sequencer.ReadPosition", transport.LaneCommit)
	lookupMethod       = transport.NewMethod[sequencerpb.LookupRequest, sequencerpb.Outcome]("sequencer.Lookup", transport.LaneCommit)
	findLeaderMethod   = transport.NewMethod[sequencerpb.FindLeaderRequest, sequencerpb.FindLeaderResponse]("sequencer.FindLeader", transport.LaneCommit)

	checkMembershipMethod = transport.NewMethod[sequencerpb.FindLeaderRequest, sequencerpb.FindLeaderResponse]("sequencer.CheckMembership", transport.LaneCommit)
)

func encodeOutcome(outcome *certifier.Outcome, message *sequencerpb.Outcome) *sequencerpb.Outcome {
	message.Status = uint32(outcome.Status)
	message.Version = outcome.Version
	message.Reason = uint32(outcome.Reason)
	message.WritesDigest = binary.LittleEndian.Uint64(outcome.WritesDigest[:])
	message.IsDuplicate = outcome.IsDuplicate
	message.ConflictKey = outcome.ConflictKey
	if !outcome.ConflictRange.IsEmpty() {
		message.ConflictRange = topology.EncodeRange(outcome.ConflictRange)
	}
	return message
}

func decodeOutcome(message *sequencerpb.Outcome) certifier.Outcome {
	outcome := certifier.Outcome{
		Status:        certifier.Status(message.Status),
		Version:       message.Version,
		Reason:        certifier.Reason(message.Reason),
		IsDuplicate:   message.IsDuplicate,
		ConflictKey:   message.ConflictKey,
		ConflictRange: topology.DecodeRange(message.ConflictRange),
	}
	binary.LittleEndian.PutUint64(outcome.WritesDigest[:], message.WritesDigest)
	return outcome
}
