package controller

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/palisade-docs/quire/internal/cluster/heartbeat"
	"github.com/palisade-docs/quire/internal/cluster/placement"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// A status waits for the spacing of its entry node, for that of the leader, and for the probes. Their sum is below 1 s.
const (
	statusSpacingPerMember = time.Millisecond
	maxStatusSpacing       = 200 * time.Millisecond
	statusProbeTimeout     = 600 * time.Millisecond
)

// getStatusSpacing returns the spacing on the leader, divided by divisor.
func getStatusSpacing(memberCount int, divisor time.Duration) runSpacing {
	return runSpacing{afterEnd: min(max(maxStatusSpacing/2, time.Duration(memberCount)*statusSpacingPerMember), maxStatusSpacing) / divisor, beforeEnd: maxStatusSpacing / divisor}
}

func (c *Controller) getStatus(ctx context.Context, _ *quirev1.GetClusterStatusRequest) (*quirev1.GetClusterStatusResponse, error) {
	return c.status.getResult(ctx, getStatusSpacing(len(c.config.Machine.GetMap().Nodes), 1), c.computeStatus)
}

func (c *Controller) computeStatus(ctx context.Context) (*quirev1.GetClusterStatusResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, passTimeout)
	defer cancel()
	input, err := c.readInput(ctx)
	if gap := c.config.GapGate.findMissingGap(); err == nil && gap != nil && gap.Id != initialGapID {
		// The status must not show a version that a forced recovery is about to skip.
		if _, err = c.changeMap(ctx, func(input placement.Input) (*topologypb.ClusterMap, error) { return input.Map, nil }); err == nil {
			input, err = c.readInput(ctx)
		}
	}
	if err != nil {
		return nil, err
	}
	assessment, err := c.assessRedundancy(ctx, input)
	if err != nil {
		return nil, err
	}
	clusterMap, shards, groups := input.Map, assessment.Shards, assessment.Groups
	response := &quirev1.GetClusterStatusResponse{
		ClusterId:            clusterMap.ClusterId,
		Version:              input.Watermarks.Version,
		Leader:               c.config.NodeID,
		FaultTolerance:       assessment.FaultTolerance,
		TargetFaultTolerance: assessment.TargetTolerance,
		Healthy:              len(assessment.Problems) == 0,
		ToleratedFailures:    int32(assessment.ToleratedFailures),
		Problems:             assessment.Problems,
		Notices:              slices.Concat(assessment.Notices, assessUpgrade(input).listNotices(), listRotationNotices(input), listSuspensionNotices(clusterMap), listKeySuspensionNotices(clusterMap)),
		ClusterVersion:       uint32(topology.GetClusterVersion(clusterMap)),
		ShardCount:           uint64(len(clusterMap.Shards)),
		StripeCount:          uint64(assessment.StripeCount),
		BlobGroupCount:       uint64(len(clusterMap.BlobGroups)),
		IndexPartitionCount:  uint64(len(clusterMap.IndexPartitions)),
		Settings:             placement.DescribeSettings(clusterMap),
		Coding:               assessment.Coding,
		MapEpoch:             clusterMap.Epoch,
		LogTimeMs:            input.Watermarks.LogTimeMs,
		VersionGaps:          DescribeVersionGaps(clusterMap),
		Repair: &quirev1.RepairStatus{
			DegradedShardCount: uint64(shards.DegradedCount), DegradedBlobGroupCount: uint64(groups.DegradedCount),
			UnavailableShardCount: uint64(shards.UnavailableCount), UnavailableBlobGroupCount: uint64(groups.UnavailableCount),
			MoveCount: uint64(shards.MovingCount + groups.MovingCount), RemainingBodyBytes: assessment.RemainingChunkBytes,
		},
	}
	if c.config.DescribeCollection != nil {
		problems, notices := c.config.DescribeCollection()
		response.Problems, response.Notices = append(response.Problems, problems...), append(response.Notices, notices...)
		response.Healthy = len(response.Problems) == 0
	}
	reportRestoreFences(response, clusterMap)
	reportLostOutcomes(response, clusterMap)
	for _, node := range clusterMap.Nodes {
		status := describeNode(node, input.Health[node.Id], assessment.Assignments[node.Id], slices.Contains(input.RaftVoters, node.Id))
		status.VoterLagCommits, status.ReplicaLagCommits = countLagCommits(input, node.Id)
		response.Nodes = append(response.Nodes, status)
		if health := input.Health[node.Id]; health.IsUp {
			response.Repair.SurplusRangeCount += health.Report.SurplusRangeCount
			response.LargestStripeBytes = max(response.LargestStripeBytes, health.Report.Shards.GetLargestStripeBytes())
		}
	}
	if err := c.config.Peers.CheckReleases(listNodes(input, func(health placement.NodeHealth) bool { return !health.IsUp })); err != nil {
		response.Healthy, response.Problems = false, slices.Insert(response.Problems, 0, err.Error())
	}
	return response, nil
}

// assessRedundancy confirms with the nodes whatever their heartbeats promise. It changes input.Health.
func (c *Controller) assessRedundancy(ctx context.Context, input placement.Input) (assessment placement.Assessment, err error) {
	// A member whose heartbeat is late only by this node's delay is not reported as down. It must answer a call instead.
	isConfirmed, maxAge := map[topology.NodeID]bool{}, heartbeat.GetMaxEvidenceAge(len(input.Health))
	for id, health := range input.Health {
		isConfirmed[id] = health.IsUp && health.Silence < maxAge && health.Report.Incarnation != 0
		health.IsUp = health.IsUp || health.IsUndecided
		input.Health[id] = health
	}
	assess := func() { assessment = placement.AssessRedundancy(input) }
	if err := c.statusBudget.runComputation(ctx, assess); err != nil {
		return assessment, err
	}
	laggingIDs := c.lag.listLaggingVoters(input)
	var unreadyIDs, outdatedIDs []topology.NodeID
	if len(assessment.Problems) == 0 || assessment.ToleratedFailures > 0 {
		probeContext, cancel := context.WithTimeout(ctx, statusProbeTimeout)
		defer cancel()
		unreadyIDs, outdatedIDs = c.probeMembers(probeContext, input, isConfirmed)
	}
	if behindIDs := slices.Concat(unreadyIDs, laggingIDs); len(behindIDs)+len(outdatedIDs) > 0 {
		for id, health := range input.Health {
			health.IsOutdated, health.IsVoterBehind = slices.Contains(outdatedIDs, id), slices.Contains(behindIDs, id)
			input.Health[id] = health
		}
		if err := c.statusBudget.runComputation(ctx, assess); err != nil {
			return assessment, err
		}
	}
	assessment.AddUnreadyVoters(unreadyIDs)
	assessment.AddDormantVoters(input, c.config.Log.GetRecoveryReport().DormantVoters)
	assessment.AddOutdatedReports(slices.DeleteFunc(outdatedIDs, func(id topology.NodeID) bool {
		return assessment.Assignments[id].IsEmpty || slices.Contains(unreadyIDs, id)
	}))
	assessment.AddLaggingVoters(input, laggingIDs, maxVoterLag)
	return assessment, nil
}

// probeMembers asks the nodes directly, since a heartbeat may come from a process that has since ended. It
// returns the voters that cannot vote now, and the nodes that are up and whose reports may be outdated. It accepts
// the reports in isConfirmed, which may be nil.
func (c *Controller) probeMembers(ctx context.Context, input placement.Input, isConfirmed map[topology.NodeID]bool) (unreadyIDs, outdatedIDs []topology.NodeID) {
	var reports []*topologypb.NodeReport
	var voterIDs []topology.NodeID
	for id, health := range input.Health {
		if health.IsUp && !isConfirmed[id] {
			reports = append(reports, health.Report)
		}
		if health.IsUp && slices.Contains(input.RaftVoters, id) {
			voterIDs = append(voterIDs, id)
		}
	}
	var calls sync.WaitGroup
	calls.Go(func() { unreadyIDs = c.config.Log.ListUnreadyVoters(ctx, voterIDs) })
	outdatedIDs = c.config.Heartbeats.ListOutdatedReports(ctx, reports)
	calls.Wait()
	return unreadyIDs, outdatedIDs
}

func describeNode(node *topologypb.Node, health placement.NodeHealth, assignment *placement.Assignment, isRaftVoter bool) *quirev1.NodeStatus {
	report := health.Report
	status := &quirev1.NodeStatus{
		Id: node.Id, Endpoint: node.Address, State: "up", Host: node.Host, Zone: node.Zone, Release: report.GetRelease(),
		AppliedVersion: report.GetAppliedVersion(), CpuSeconds: report.GetCpuSeconds(), DiskWriteBytes: report.GetDiskWriteBytes(),
		LogBytes: report.GetLogBytes(), ResidentBytes: report.GetResidentBytes(),
		DiskFreeBytes: report.GetDiskFreeBytes(), DiskTotalBytes: report.GetDiskTotalBytes(),
		ShardCount: uint64(assignment.ShardCount), BlobGroupCount: uint64(assignment.GroupCount), IndexPartitionCount: uint64(assignment.IndexPartitionCount),
	}
	if health.IsUp {
		describeSpeed(status, health)
	}
	switch {
	case node.IsDraining && assignment.IsEmpty:
		status.State = "drained"
	case !health.IsUp:
		status.State = "down"
	case node.IsDraining:
		status.State = "draining"
	}
	addRole := func(role string, hasRole bool) {
		if hasRole {
			status.Roles = append(status.Roles, role)
		}
	}
	addRole("voter", isRaftVoter)
	addRole("gateway", node.IsCommitGateway)
	addRole("shard", assignment.ShardCount > 0)
	addRole("blob", assignment.GroupCount > 0)
	addRole("index", assignment.IndexPartitionCount > 0)
	return status
}

func describeSpeed(status *quirev1.NodeStatus, health placement.NodeHealth) {
	signals := health.Report.GetSignals()
	status.SyncLatencyMs, status.PausedFraction, status.CpuUtilization = signals.GetSyncLatencyMs(), signals.GetPausedFraction(), signals.GetCpuUtilization()
	for index, roundTrip := range signals.GetRoundTrips() {
		if index == 0 || roundTrip.MinimumMs < status.RoundTripMs {
			status.RoundTripMs = roundTrip.MinimumMs
		}
	}
	if health.SlowEvidence != nil {
		status.SlowReason = health.SlowEvidence.DescribeReason()
	}
}
