package consensus

import (
	"context"
	"maps"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/ordering/consensus/consensuspb"
	"github.com/palisade-docs/quire/internal/ordering/consensus/logstore"
	"github.com/palisade-docs/quire/internal/rpc/transport"
)

const readEntriesTimeout = 10 * time.Second

var readEntriesMethod = transport.NewMethod[consensuspb.ReadEntriesRequest, consensuspb.ReadEntriesResponse]("consensus.ReadEntries.v1", transport.LaneBulk)

// GetRetainedDamage returns the damage that Open found in the log, until the node first writes to that
// log. Until then, another Open finds every entry if the damage was transient.
func (n *Node) GetRetainedDamage() error { return n.files.GetRetainedDamage() }

// FetchPatches reads the damaged entries of the log from the voters that have answered, which needs no leader. It returns
// Config.Patches for the next Open, or nil if it has found nothing new.
func (n *Node) FetchPatches(ctx context.Context) logstore.Patches {
	patches, replicas := logstore.Patches{}, n.GetRecoveryReport().Replicas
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
		return nil
	}
	n.config.Logger.Info("fetched damaged entries of the Raft log from other voters", "patch_count", len(patches), "hole_count", len(n.holes))
	maps.Copy(patches, n.config.Patches)
	return patches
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
