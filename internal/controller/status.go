package controller

import (
	"context"
	"slices"

	"github.com/palisade-docs/quire/internal/placement"
	"github.com/palisade-docs/quire/internal/topology"
	"github.com/palisade-docs/quire/internal/topology/topologypb"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

func (c *Controller) getStatus(ctx context.Context, _ *quirev1.GetClusterStatusRequest) (*quirev1.GetClusterStatusResponse, error) {
	if err := c.config.Log.ReadIndex(ctx); err != nil {
		return nil, err
	}
	clusterMap := topology.NewMap(c.config.Machine.GetMap())
	health := c.observeHealth(clusterMap.ClusterMap)
	raftVoters := c.config.Log.GetStatus().Voters
	assessment := placement.AssessRedundancy(clusterMap, health, raftVoters)
	response := &quirev1.GetClusterStatusResponse{
		ClusterId:         clusterMap.ClusterId,
		Version:           c.config.Machine.GetVersion(),
		Leader:            c.config.NodeID,
		FaultTolerance:    clusterMap.FaultTolerance,
		Healthy:           len(assessment.Problems) == 0,
		ToleratedFailures: int32(assessment.ToleratedFailures),
		Problems:          assessment.Problems,
		ShardCount:        uint64(len(clusterMap.Shards)),
		BlobGroupCount:    uint64(len(clusterMap.BlobGroups)),
	}
	roles := collectRoles(clusterMap.ClusterMap, raftVoters)
	for _, node := range clusterMap.Nodes {
		response.Nodes = append(response.Nodes, describeNode(node, health[node.Id], roles[node.Id]))
	}
	return response, nil
}

func collectRoles(clusterMap *topologypb.ClusterMap, raftVoters []topology.NodeID) map[topology.NodeID][]string {
	roles := map[topology.NodeID][]string{}
	addRole := func(role string, ids ...topology.NodeID) {
		for _, id := range ids {
			if !slices.Contains(roles[id], role) {
				roles[id] = append(roles[id], role)
			}
		}
	}
	addRole("voter", raftVoters...)
	for _, node := range clusterMap.Nodes {
		if node.IsCommitGateway {
			addRole("gateway", node.Id)
		}
	}
	for _, shard := range clusterMap.Shards {
		addRole("shard", shard.Replicas...)
	}
	for _, group := range clusterMap.BlobGroups {
		addRole("blob", group.Members...)
	}
	return roles
}

func describeNode(node *topologypb.Node, health placement.NodeHealth, roles []string) *quirev1.NodeStatus {
	state := "up"
	if !health.IsUp {
		state = "down"
	} else if node.IsDraining {
		state = "draining"
	}
	report := health.Report
	return &quirev1.NodeStatus{
		Id: node.Id, Endpoint: node.Address, State: state, Roles: roles, Host: node.Host, Zone: node.Zone,
		AppliedVersion: report.GetAppliedVersion(), CpuSeconds: report.GetCpuSeconds(), DiskWriteBytes: report.GetDiskWriteBytes(),
		LogBytes: report.GetLogBytes(), ResidentBytes: report.GetResidentBytes(),
	}
}
