package controller

import (
	"context"

	"github.com/palisade-docs/quire/internal/controller/controllerpb"
	"github.com/palisade-docs/quire/internal/sequencer"
	"github.com/palisade-docs/quire/internal/topology/topologypb"
	"github.com/palisade-docs/quire/internal/transport"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

var (
	admitMethod     = transport.NewMethod[controllerpb.AdmitRequest, controllerpb.AdmitResponse]("controller.Admit", transport.LaneRead)
	getStatusMethod = transport.NewMethod[quirev1.GetClusterStatusRequest, quirev1.GetClusterStatusResponse]("controller.GetStatus", transport.LaneRead)
)

// Client calls the leader's controller from any node.
type Client struct {
	leader *sequencer.Client
}

// NewClient returns a Client that finds the leader through leader.
func NewClient(leader *sequencer.Client) *Client { return &Client{leader: leader} }

// AdmitNode makes node a member unless its disk id is one already, and returns a map that has it.
func (c *Client) AdmitNode(ctx context.Context, node *topologypb.Node) (*topologypb.ClusterMap, error) {
	response, err := sequencer.CallLeader(ctx, c.leader, false, func(ctx context.Context, peer *transport.Peer) (*controllerpb.AdmitResponse, error) {
		return admitMethod.Call(ctx, peer, &controllerpb.AdmitRequest{Node: node})
	})
	return response.GetMap(), err
}

// GetClusterStatus returns the leader's view of the cluster.
func (c *Client) GetClusterStatus(ctx context.Context, request *quirev1.GetClusterStatusRequest) (*quirev1.GetClusterStatusResponse, error) {
	return sequencer.CallLeader(ctx, c.leader, false, func(ctx context.Context, peer *transport.Peer) (*quirev1.GetClusterStatusResponse, error) {
		return getStatusMethod.Call(ctx, peer, request)
	})
}
