package blob

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/cluster/environment"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/data/blob/blobpb"
	"github.com/palisade-docs/quire/internal/data/blob/erasure"
	"github.com/palisade-docs/quire/internal/rpc/transport"
)

var errFragmentAbsent = errors.New("the node lacks the fragment")

func mayBeCoded(group *topologypb.BlobGroup, ref object.ChunkRef) bool {
	return group.GetCoding() != nil && ref.Size >= erasure.MinChunkBytes
}

// readCodedChunk repeats its attempts like readFromHolders. It also waits for a map with the coding of a stub that it was sent.
func (c *Client) readCodedChunk(ctx context.Context, ref object.ChunkRef) ([]byte, error) {
	for startTime := time.Now(); ; {
		group, err := c.env.View.GetState().Map.FindBlobGroup(ref.GroupID), errors.New("the cluster map has no fragment holders")
		if group.GetCoding() != nil {
			var item *blobpb.Item
			read := fragmentRead{env: c.env, group: group, id: convertChunkID(ref.ID)}
			if item, err = read.readChunk(ctx); err == nil && int(ref.Size) == len(item.Data) && ref.Checksum == item.Checksum {
				return item.Data, nil
			}
			err = cmp.Or(err, errors.New("the decoded chunk differs from its reference"))
		}
		hasMoved, elapsed := c.env.View.GetState().Map.FindBlobGroup(ref.GroupID).GetEpoch() != group.GetEpoch(), time.Since(startTime)
		isTransient := elapsed < readRetryWindow && (group.GetCoding() == nil || errors.Is(err, transport.ErrNotSent) || errors.Is(err, transport.ErrNoReply))
		if !hasMoved && !isTransient || !lifetime.Sleep(ctx, max(retryDelay, min(elapsed, readRetryWindow)/4)) {
			return nil, err
		}
	}
}

// fragmentSource is a node that may have the fragment with index.
type fragmentSource struct {
	nodeID topology.NodeID
	index  int
}

type fragmentReply struct {
	fragmentSource
	header   erasure.Header
	fragment []byte
	err      error
}

// fragmentRead reads one chunk from the fragments of a group that has a coding.
type fragmentRead struct {
	env   environment.Environment
	group *topologypb.BlobGroup
	id    itemID
	// isBackground skips the unhealthy nodes.
	isBackground bool
	// mayHaveMissedFragment is set if a node has neither supplied its fragment nor denied having it.
	mayHaveMissedFragment bool
}

// listSources returns the responsive holders, those of data fragments first, then the slow ones, the successors and the unhealthy nodes.
func (r *fragmentRead) listSources() (sources []fragmentSource) {
	state, coding := r.env.View.GetState(), r.group.Coding
	var ranked [4][]fragmentSource
	for position, id := range slices.Concat(coding.Holders, coding.Successors) {
		rank := 0
		switch {
		case state.Map.FindNode(id) == nil:
			continue
		case !r.env.Peers.IsHealthy(id) && r.isBackground:
			r.mayHaveMissedFragment = true
			continue
		case !r.env.Peers.IsHealthy(id):
			rank = 3
		case position >= erasure.FragmentCount:
			rank = 2
		case state.IsSlow(id) || id == r.env.NodeID && r.env.Disk.IsStalled():
			rank = 1
		}
		ranked[rank] = append(ranked[rank], fragmentSource{id, position % erasure.FragmentCount})
	}
	return slices.Concat(ranked[:]...)
}

func (r *fragmentRead) buildRequest(index int) *blobpb.FragmentRequest {
	return &blobpb.FragmentRequest{Set: getCurrentSet(r.group, index).encodeSet(), Id: appendItemIDs(nil, r.id)}
}

func (r *fragmentRead) fetchFragment(ctx context.Context, source fragmentSource) fragmentReply {
	ctx, cancel := transport.WithTransferTimeout(ctx, readTimeout, maxChunkReadTimeout)
	defer cancel()
	response, err := fetchFragmentMethod.Call(ctx, r.env.Peers.GetPeer(source.nodeID), r.buildRequest(source.index))
	reply := fragmentReply{fragmentSource: source, fragment: response.GetFragment()}
	switch {
	case err != nil:
		reply.err = cmp.Or(context.Cause(ctx), err)
	case len(reply.fragment) > 0:
		reply.header, reply.err = erasure.VerifyFragment(source.index, reply.fragment)
	case response.HasUnreadableData:
		reply.err = errors.New("the node may be unable to read the fragment")
	default:
		reply.err = errFragmentAbsent
	}
	return reply
}

// readChunk decodes the first six fragments with one header, so a wrong fragment cannot mix with right ones. It asks six nodes, a further
// one for each useless reply, and a further one for each reply that takes twice as long as the third.
func (r *fragmentRead) readChunk(ctx context.Context) (*blobpb.Item, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	sources, startTime := r.listSources(), time.Now()
	replies := make(chan fragmentReply, len(sources))
	var received []fragmentReply
	var hedgeTimeout <-chan time.Time
	var errs []error
	fragmentsByHeader := map[erasure.Header]erasure.Fragments{}
	// awaitedCount is pendingCount without the calls that have been hedged.
	pendingCount, awaitedCount, maxMatchCount := 0, 0, 0
	for {
		for ; len(sources) > 0 && maxMatchCount+awaitedCount < erasure.DataCount; sources = sources[1:] {
			source := sources[0]
			pendingCount, awaitedCount = pendingCount+1, awaitedCount+1
			go func() { replies <- r.fetchFragment(ctx, source) }()
		}
		if pendingCount == 0 {
			return nil, fmt.Errorf("%d fragments of chunk %v are available, expected %d: %w", maxMatchCount, r.id, erasure.DataCount, errors.Join(errs...))
		}
		if hedgeTimeout == nil && len(sources) > 0 && len(received) >= erasure.DataCount/2 {
			hedgeTimeout = time.After(max(readAllowance, time.Since(startTime)))
		}
		select {
		case <-ctx.Done():
			r.mayHaveMissedFragment = true
			return nil, ctx.Err()
		case <-hedgeTimeout:
			hedgeTimeout, awaitedCount = nil, 0
		case reply := <-replies:
			received, pendingCount, awaitedCount = append(received, reply), pendingCount-1, max(0, awaitedCount-1)
			if reply.err != nil {
				r.mayHaveMissedFragment = r.mayHaveMissedFragment || !errors.Is(reply.err, errFragmentAbsent)
				errs = append(errs, fmt.Errorf("node %d: %w", reply.nodeID, reply.err))
				continue
			}
			fragments := fragmentsByHeader[reply.header]
			fragments[reply.index] = reply.fragment
			fragmentsByHeader[reply.header] = fragments
			if maxMatchCount = max(maxMatchCount, countFragments(fragments)); maxMatchCount == erasure.DataCount {
				return r.decodeChunk(reply.header, fragments, received)
			}
		}
	}
}

func countFragments(fragments erasure.Fragments) (count int) {
	for _, fragment := range fragments {
		count += min(1, len(fragment))
	}
	return count
}

// decodeChunk also tells the holders among replies that lack their fragment or have a wrong one.
func (r *fragmentRead) decodeChunk(header erasure.Header, fragments erasure.Fragments, replies []fragmentReply) (*blobpb.Item, error) {
	chunk, err := erasure.Decode(header, fragments)
	if err != nil {
		r.mayHaveMissedFragment = true
		return nil, err
	}
	for _, reply := range replies {
		isWrong := len(reply.fragment) > 0 && (reply.err != nil || reply.header != header)
		if isWrong || errors.Is(reply.err, errFragmentAbsent) && reply.nodeID == r.group.Coding.Holders[reply.index] {
			_ = suspectFragmentMethod.Send(r.env.Peers.GetPeer(reply.nodeID), r.buildRequest(reply.index)) // A later read repeats it.
		}
	}
	return &blobpb.Item{Epoch: r.id.epoch, Sequence: r.id.sequence, Checksum: header.GetChunkChecksum(), Data: chunk}, nil
}
