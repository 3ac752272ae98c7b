package sequencer

import (
	"context"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/ordering/sequencer/sequencerpb"
)

// CheckNodeMajority returns the leader's lasting refusal of all commits, or nil. It makes a call only while the leader
// lists half of the members as down. That list alone does not decide, since it also has members that count as up.
func (c *Client) CheckNodeMajority(ctx context.Context) error {
	state := c.leader.view.GetState()
	if 2*len(state.DownNodes) < len(state.Map.Nodes) || state.LeaderID == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	_, err := checkMembershipMethod.Call(ctx, c.leader.peers.GetPeer(state.LeaderID), &sequencerpb.FindLeaderRequest{})
	if err != nil && errcode.From(err).IsLasting {
		return err
	}
	return nil
}

// serveMembershipCheck returns the error of checkMembership if this voter leads.
func (s *Server) serveMembershipCheck(context.Context, *sequencerpb.FindLeaderRequest) (*sequencerpb.FindLeaderResponse, error) {
	if !s.log.IsLeader() {
		return &sequencerpb.FindLeaderResponse{}, nil
	}
	return &sequencerpb.FindLeaderResponse{}, s.checkMembership()
}
