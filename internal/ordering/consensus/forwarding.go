package consensus

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/palisade-docs/quire/internal/ordering/consensus/consensuspb"
)

const (
	// forwardingDelay is the age of a recovery from which it queries the missing voters through the others.
	forwardingDelay   = 3 * time.Second
	forwardingTimeout = 2 * confirmationTimeout
)

// addForwardedAnswers queries the voters that answers lacks through the peers in it. Otherwise the voters at both
// ends of a broken link would wait for each other. The recovery rule does not depend on the route of an answer.
func (n *Node) addForwardedAnswers(ctx context.Context, answers answerSet, request *consensuspb.QueryRequest) {
	if len(answers) == 0 || answers.isConclusive(n.config.NodeID) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, forwardingTimeout)
	defer cancel()
	peerIDs := slices.DeleteFunc(slices.Collect(maps.Keys(answers)), func(id uint64) bool { return id == n.config.NodeID })
	for _, id := range n.listMissingVoters(answers) {
		request := request.CloneVT()
		request.TargetId = id
		for _, answer := range n.queryPeers(ctx, peerIDs, request, func(answerSet) bool { return true }) {
			answers[id] = answer
		}
	}
}

func (n *Node) forwardQuery(ctx context.Context, request *consensuspb.QueryRequest) (*consensuspb.QueryResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, forwardingTimeout)
	defer cancel()
	forwarded := request.CloneVT()
	forwarded.TargetId = 0
	return queryMethod.Call(ctx, n.config.Peers.GetPeer(request.TargetId), forwarded)
}
