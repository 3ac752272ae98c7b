package controller

import (
	"context"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/cluster/controller/controllerpb"
	"github.com/palisade-docs/quire/internal/cluster/environment"
	"github.com/palisade-docs/quire/internal/cluster/membership"
	"github.com/palisade-docs/quire/internal/cluster/placement"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/ordering/sequencer"
	"github.com/palisade-docs/quire/internal/rpc/transport"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// Every method is idempotent.
var (
	admitMethod          = transport.NewMethod[controllerpb.AdmitRequest, controllerpb.AdmitResponse]("controller.Admit", transport.LaneRead)
	getStatusMethod      = transport.NewMethod[quirev1.GetClusterStatusRequest, quirev1.GetClusterStatusResponse]("controller.GetStatus", transport.LaneRead)
	configureMethod      = transport.NewMethod[quirev1.ConfigureClusterRequest, quirev1.ConfigureClusterResponse]("controller.Configure", transport.LaneRead)
	drainMethod          = transport.NewMethod[quirev1.DrainNodeRequest, quirev1.DrainNodeResponse]("controller.Drain", transport.LaneRead)
	removeMethod         = transport.NewMethod[quirev1.RemoveNodeRequest, quirev1.RemoveNodeResponse]("controller.Remove", transport.LaneRead)
	describeVoterMethod  = transport.NewMethod[controllerpb.DescribeVoterRequest, controllerpb.DescribeVoterResponse]("controller.DescribeVoter", transport.LaneRead)
	describeMemberMethod = transport.NewMethod[controllerpb.DescribeMemberRequest, controllerpb.DescribeMemberResponse]("controller.DescribeMember", transport.LaneRead)
)

// Client calls the leader's controller from any node.
type Client struct {
	env    environment.Environment
	leader *sequencer.Client
	// fence is set by ServeRecoveries.
	fence      *membership.Fence
	resumption resumption
	status     sharedCall[*quirev1.GetClusterStatusResponse]
}

// NewClient returns a Client that finds the leader through leader.
func NewClient(env environment.Environment, leader *sequencer.Client) *Client {
	return &Client{env: env, leader: leader}
}

func callLeader[Request, Response any](ctx context.Context, c *Client, hasEffect bool,
	call func(context.Context, *transport.Peer, *Request) (*Response, error), request *Request,
) (*Response, error) {
	return sequencer.CallLeader(ctx, c.leader, hasEffect, func(ctx context.Context, peer *transport.Peer) (*Response, error) {
		return call(ctx, peer, request)
	})
}

// AdmitNode makes node a member unless its disk id is one already, and returns a map that has it, with its position.
func (c *Client) AdmitNode(ctx context.Context, node *topologypb.Node) (*topologypb.ClusterMap, *topologypb.CommitPosition, error) {
	response, err := callLeader(ctx, c, false, admitMethod.Call, &controllerpb.AdmitRequest{Node: node})
	return response.GetMap(), response.GetPosition(), err
}

// GetClusterStatus returns the leader's view of the cluster. Concurrent callers share the response, and must not modify it.
func (c *Client) GetClusterStatus(ctx context.Context, _ *quirev1.GetClusterStatusRequest) (*quirev1.GetClusterStatusResponse, error) {
	spacing := getStatusSpacing(len(c.env.View.GetState().Map.Nodes), 2)
	response, err := c.status.getResult(ctx, spacing, func(ctx context.Context) (*quirev1.GetClusterStatusResponse, error) {
		return callLeader(ctx, c, false, getStatusMethod.Call, &quirev1.GetClusterStatusRequest{})
	})
	if addresses := c.fence.ListFencedAddresses(); len(addresses) > 0 && errcode.Has(err, errcode.Unavailable) {
		refusal := *errcode.From(err)
		refusal.Message += "; " + placement.DescribeOtherHistory(addresses)
		return nil, &refusal
	}
	return response, err
}

// ConfigureCluster changes the fault tolerance and the settings.
func (c *Client) ConfigureCluster(ctx context.Context, request *quirev1.ConfigureClusterRequest) (*quirev1.ConfigureClusterResponse, error) {
	return callLeader(ctx, c, hasChanges(request), configureMethod.Call, request)
}

// DrainNode starts or cancels the move of every role and all data off a node.
func (c *Client) DrainNode(ctx context.Context, request *quirev1.DrainNodeRequest) (*quirev1.DrainNodeResponse, error) {
	return callLeader(ctx, c, true, drainMethod.Call, request)
}

// RemoveNode ends a node's membership.
func (c *Client) RemoveNode(ctx context.Context, request *quirev1.RemoveNodeRequest) (*quirev1.RemoveNodeResponse, error) {
	return callLeader(ctx, c, true, removeMethod.Call, request)
}
