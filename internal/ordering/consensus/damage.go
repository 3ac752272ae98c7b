package consensus

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/ordering/consensus/consensuspb"
	"github.com/palisade-docs/quire/internal/ordering/consensus/logstore"
	"github.com/palisade-docs/quire/internal/rpc/transport"
)

const readEntriesTimeout = 10 * time.Second

var readEntriesMethod = transport.NewMethod[consensuspb.ReadEntriesRequest, consensuspb.ReadEntriesResponse]("consensus.ReadEntries.v1", transport.LaneBulk)

var readBaseMethod = transport.NewMethod[consensuspb.ReadBaseRequest, consensuspb.ReadBaseResponse]("consensus.ReadBase.v1", transport.LaneBulk)

// GetRetainedDamage returns the damage that Open found in the log, until the node first writes to that
// log. Until then, another Open finds every entry if the damage was transient.
func (n *Node) GetRetainedDamage() error { return n.files.GetRetainedDamage() }

// FetchPatches reads the damaged parts of the log from the voters that have answered, which needs no leader. It returns
// Config.Patches for the next Open, and whether that Open would repair more.
func (n *Node) FetchPatches(ctx context.Context) (_ logstore.Patches, hasProgress bool) {
	report := n.GetRecoveryReport()
	patches, replicas := map[logstore.Hole][]*raftpb.Entry{}, report.Replicas
	for _, hole := range n.holes {
		for _, replica := range replicas {
			if _, isPatched := patches[hole]; isPatched || !replica.IsReachable || replica.NodeID == n.config.NodeID || n.GetRetainedDamage() == nil {
				continue
			}
			if entries, err := n.fetchPatch(ctx, replica.NodeID, hole); err == nil {
				patches[hole] = entries
			}
		}
	}
	if len(patches) == 0 {
		base, isPending := n.fetchBase(ctx, report)
		if base != nil {
			return logstore.Patches{Entries: n.config.Patches.Entries, Base: base}, true
		}
		unchanged := n.config.Patches
		n.runLocked(func() {
			unchanged.IsExhausted = !isPending && 2*len(report.MissingVoters) < len(n.recovery.answers.listRequiredVoters())
			n.awaitsPatches = n.awaitsPatches && !unchanged.IsExhausted
		})
		return unchanged, false
	}
	n.config.Logger.Info("fetched damaged entries of the Raft log from other voters", "patch_count", len(patches), "hole_count", len(n.holes))
	maps.Copy(patches, n.config.Patches.Entries)
	return logstore.Patches{Entries: patches, Base: n.config.Patches.Base}, true
}

// fetchBase returns a new Patches.Base, or nil. It acts only if the voters wait for the damaged log. A peer may first
// send its checkpoint, which a later call finds; isPending reports that.
func (n *Node) fetchBase(ctx context.Context, report RecoveryReport) (_ *consensuspb.Base, isPending bool) {
	if !slices.Contains(report.DamagedVoters, n.config.NodeID) || n.GetRetainedDamage() == nil {
		return nil, false
	}
	ctx, cancel := context.WithTimeout(ctx, readEntriesTimeout)
	defer cancel()
	request := &consensuspb.ReadBaseRequest{From: n.config.NodeID, CheckpointIndex: n.config.Machine.GetCheckpointIndex(), MaxIndex: report.StoredCommit.Index}
	var baseIndex uint64
	if !n.runLocked(func() { baseIndex = n.log.GetBaseIndex() }) {
		return nil, false
	}
	for _, replica := range report.Replicas {
		if !replica.IsReachable || replica.NodeID == n.config.NodeID {
			continue
		}
		response, err := readBaseMethod.Call(ctx, n.config.Peers.GetPeer(replica.NodeID), request)
		if err == nil && (response.Base == nil || n.isCheckpointMissing || response.Base.Index > max(baseIndex, n.config.Patches.Base.GetIndex())) {
			return response.Base.CloneVT(), response.Base == nil
		}
	}
	return nil, false
}

func (n *Node) handleReadBase(_ context.Context, request *consensuspb.ReadBaseRequest) (response *consensuspb.ReadBaseResponse, _ error) {
	checkpointIndex := n.config.Machine.GetCheckpointIndex()
	n.runLocked(func() {
		switch baseIndex := n.log.GetBaseIndex(); {
		case baseIndex <= min(request.CheckpointIndex, request.MaxIndex):
			response = &consensuspb.ReadBaseResponse{Base: n.log.DescribeBase(baseIndex)}
		case baseIndex <= checkpointIndex && checkpointIndex <= request.MaxIndex:
			response = &consensuspb.ReadBaseResponse{}
			n.startRepairTransfer(request.From)
		}
	})
	if response == nil {
		return nil, errcode.New(errcode.NotFound, "the node has no checkpoint at or below index %d", request.MaxIndex)
	}
	return response, nil
}

// startRepairTransfer sends the checkpoint to the voter to, unless such a transfer is running.
func (n *Node) startRepairTransfer(to uint64) {
	if n.snapshots.isSendingRepair {
		return
	}
	n.snapshots.isSendingRepair = true
	n.group.Start(func(ctx context.Context) {
		defer n.runLocked(func() { n.snapshots.isSendingRepair = false })
		index, reader, err := n.config.Machine.OpenSnapshot(nil)
		if err == nil {
			defer reader.Close()
			offer := &consensuspb.SnapshotPiece{TransferId: rand.Uint64(), From: n.config.NodeID, Term: repairTerm, Base: &consensuspb.Base{Index: index}}
			err = n.sendSnapshotPieces(ctx, to, offer, reader)
		}
		if err != nil {
			n.config.Logger.Warn("sending the checkpoint to a damaged voter failed", "to", to, "error", err)
		}
	})
}

func (n *Node) fetchPatch(ctx context.Context, peerID uint64, hole logstore.Hole) (entries []*raftpb.Entry, err error) {
	ctx, cancel := context.WithTimeout(ctx, readEntriesTimeout)
	defer cancel()
	for index := hole.FirstIndex; index < hole.AnchorIndex; {
		request := &consensuspb.ReadEntriesRequest{FirstIndex: index, AnchorIndex: hole.AnchorIndex, AnchorTerm: hole.AnchorTerm}
		response, err := readEntriesMethod.Call(ctx, n.config.Peers.GetPeer(peerID), request)
		if err != nil {
			return nil, err
		}
		for _, entry := range response.Entries {
			entries = append(entries, decodeEntry(entry.CloneVT(), index))
			index++
		}
	}
	return entries, nil
}

func (n *Node) handleReadEntries(_ context.Context, request *consensuspb.ReadEntriesRequest) (*consensuspb.ReadEntriesResponse, error) {
	var entries []*raftpb.Entry
	n.runLocked(func() {
		first, anchor := request.FirstIndex, request.AnchorIndex
		if n.log.GetBaseIndex() < first && first < anchor && anchor <= n.log.GetLastIndex() && n.log.GetTerm(anchor) == request.AnchorTerm {
			entries, _ = n.log.Entries(first, anchor, maxMessageBytes) // The bounds are valid.
		}
	})
	if len(entries) == 0 {
		return nil, errcode.New(errcode.NotFound, "the log lacks the entries from index %d to index %d of term %d", request.FirstIndex, request.AnchorIndex, request.AnchorTerm)
	}
	response := &consensuspb.ReadEntriesResponse{}
	for _, entry := range entries {
		encoded := encodeEntry(entry)
		var err error
		if encoded.Data, err = n.loadData(entry); err != nil {
			return nil, err
		}
		response.Entries = append(response.Entries, encoded)
	}
	return response, nil
}
