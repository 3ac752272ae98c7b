package membership

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/cluster/membership/membershippb"
	"github.com/palisade-docs/quire/internal/rpc/transport"
)

// A cluster accepts no commit before its first leader has changed the map. So a directory that knows no later map holds
// nothing, and a repeated InitCluster may empty it. A cluster with CountFromOne needs no such change, so its nodes must show
// no commit either. Damage can hide one, so they keep their files in a dropped history. See journal/bugs/bug-shards-1-interrupted-init.md.

var discardInitMethod = transport.NewMethod[membershippb.DiscardInitRequest, membershippb.Empty]("membership.DiscardInit", transport.LaneRead)

// listUnstartedMembers returns the addresses of the initial map if the node has no trace of a leader, and otherwise nil.
func (m *Member) listUnstartedMembers() (addresses []string, err error) {
	// The log is read first, so that no concurrently applied entry is missed.
	unapplied, err := m.config.ReadUnappliedLog()
	m.mutex.Lock()
	clusterMap, isInitRunning := m.identity.GetMap(), time.Since(m.adoptionTime) < callTimeout
	m.mutex.Unlock()
	if isInitRunning || m.describeLineage().Map.Epoch != 1 || len(unapplied.Maps) > 1 {
		return nil, nil
	}
	hasTokens := unapplied.AppliedTokens != nil && unapplied.AppliedTokens.GetRevision() != 0
	if !clusterMap.NeedsInitialGap {
		hasCommit, storageErr := m.config.HasSeenCommit()
		if !unapplied.hasOnlyRestartMarks() || hasTokens || hasCommit {
			return nil, nil
		}
		err = cmp.Or(err, storageErr)
	}
	for _, node := range clusterMap.Nodes {
		addresses = append(addresses, node.Address)
	}
	return addresses, err
}

// isInitInterrupted reports whether responses cover all of memberAddresses, and one of those nodes has no identity.
func isInitInterrupted(memberAddresses []string, responses []*membershippb.DescribeResponse) (hasEmptyMember bool) {
	for _, address := range memberAddresses {
		index := slices.IndexFunc(responses, func(response *membershippb.DescribeResponse) bool { return response.Node.GetAddress() == address })
		if index < 0 {
			return false
		}
		hasEmptyMember = hasEmptyMember || responses[index].ClusterId == ""
	}
	return hasEmptyMember
}

// requireEmptyNodes returns nil if none of responses, which are those of endpoints, has an identity. It discards
// the identities of an interrupted initialization, and then returns Unavailable, since their nodes restart.
func (m *Member) requireEmptyNodes(ctx context.Context, endpoints []string, responses []*membershippb.DescribeResponse) error {
	var memberEndpoints, clusterIDs []string
	for index, response := range responses {
		if response.ClusterId == "" {
			continue
		}
		if !isInitInterrupted(response.UnstartedMembers, responses) {
			return newAlreadyMemberError(endpoints[index], response.Lineage.GetMap())
		}
		memberEndpoints, clusterIDs = append(memberEndpoints, endpoints[index]), append(clusterIDs, response.ClusterId)
	}
	if len(memberEndpoints) == 0 {
		return nil
	}
	// The caller's next attempt repeats a failed call.
	_ = m.callEach(ctx, memberEndpoints, func(ctx context.Context, index int, peer *transport.Peer) error {
		_, err := discardInitMethod.Call(ctx, peer, &membershippb.DiscardInitRequest{ClusterId: clusterIDs[index]})
		return err
	})
	return errcode.New(errcode.Unavailable, "the nodes at %v are discarding an interrupted initialization; repeat `quire cluster init`", memberEndpoints)
}

func (m *Member) discardInit(_ context.Context, request *membershippb.DiscardInitRequest) (*membershippb.Empty, error) {
	addresses, err := m.listUnstartedMembers()
	if err != nil || len(addresses) == 0 || m.GetStoredMap().ClusterId != request.ClusterId {
		return nil, cmp.Or(err, newAlreadyMemberError(m.config.Node.Address, m.GetStoredMap()))
	}
	err = m.updateIdentity(func(next *membershippb.Identity) { next.IsDiscarded = true })
	m.config.OnFatal(fmt.Errorf("`quire cluster init` replaces cluster %s, whose initialization was interrupted; %w", request.ClusterId, cmp.Or(err, ErrRestartRequired)))
	return &membershippb.Empty{}, err
}
