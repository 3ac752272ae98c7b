package membership

import (
	"context"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/cluster/membership/membershippb"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/rpc/transport"
)

// admissionRequester asks seeds for admission in turn.
type admissionRequester struct {
	member       *Member
	seeds        []string
	attemptCount int
	// lastMessage is the latest refusal, and loggedMessage the latest one that was logged.
	lastMessage, loggedMessage string
}

// askNextSeed makes one attempt, and calls acceptOffer if it succeeds.
func (r *admissionRequester) askNextSeed(ctx context.Context, acceptOffer func(*membershippb.Identity) error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	config, seed := r.member.config, r.seeds[r.attemptCount%len(r.seeds)]
	r.attemptCount++
	offer, err := joinMethod.Call(ctx, config.Pool.GetPeer(transport.Target{Address: seed}), &membershippb.JoinRequest{Node: config.Node})
	if err == nil {
		err = acceptOffer(offer)
	}
	// A seed that is down or has no cluster yet is normal while a cluster forms.
	if err := errcode.From(err); err != nil && err.Code != errcode.Unavailable && err.Code != errcode.UnknownEndpoint {
		// The first attempt may precede the leader's next dial of this address, so only a repeated refusal is logged.
		if err.Message == r.lastMessage && err.Message != r.loggedMessage {
			r.loggedMessage = err.Message
			config.Logger.Warn("the seed refused to admit this node", "seed", seed, "error", err)
		}
		r.lastMessage = err.Message
	}
}

// ServeJoins lets other nodes use this one as a seed. admit adds a node to the cluster map, and returns
// that map with a position that covers it.
func (m *Member) ServeJoins(admit func(context.Context, *topologypb.Node) (*topologypb.ClusterMap, *topologypb.CommitPosition, error)) {
	joinMethod.Handle(m.config.Server, func(ctx context.Context, request *membershippb.JoinRequest) (*membershippb.Identity, error) {
		if request.Node.GetDiskId() == "" {
			return nil, errcode.New(errcode.InvalidArgument, "the joining node has no disk id")
		}
		clusterMap, position, err := admit(ctx, request.Node)
		own := m.getIdentity()
		return &membershippb.Identity{InitialMap: own.InitialMap, Map: clusterMap, MapPosition: position, Recoveries: own.Recoveries}, err
	})
}

// VerifyAddress returns an error unless the process at the address of node, which asks for admission, is that node.
func (m *Member) VerifyAddress(ctx context.Context, node *topologypb.Node) error {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	response, err := describeMethod.Call(ctx, m.config.Pool.GetPeer(transport.Target{Address: node.GetAddress()}), &membershippb.DescribeRequest{})
	switch {
	case err != nil:
		return errcode.New(errcode.InvalidArgument, "cannot admit %s: the leader cannot reach that address (%s); check --advertise and the network",
			node.GetAddress(), errcode.From(err).Message)
	case response.Node.GetDiskId() != node.GetDiskId() || response.ClusterId != "" && (!response.IsRejoining || response.ClusterId != m.getIdentity().Map.ClusterId):
		return errcode.New(errcode.InvalidArgument, "cannot admit %s: another node serves that address; check --advertise", node.GetAddress())
	}
	return nil
}
