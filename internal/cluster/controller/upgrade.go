package controller

import (
	"context"
	"fmt"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/release"
	"github.com/palisade-docs/quire/internal/cluster/placement"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/rpc/transport"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

var finalizeUpgradeMethod = transport.NewMethod[quirev1.FinalizeUpgradeRequest, quirev1.FinalizeUpgradeResponse]("controller.FinalizeUpgrade", transport.LaneRead)

// FinalizeUpgrade raises the cluster version to the latest that the members implement.
func (c *Client) FinalizeUpgrade(ctx context.Context, request *quirev1.FinalizeUpgradeRequest) (*quirev1.FinalizeUpgradeResponse, error) {
	return callLeader(ctx, c, true, finalizeUpgradeMethod.Call, request)
}

// upgradeProgress compares the members' reports with the latest cluster version that any running member implements.
type upgradeProgress struct {
	current, required, target release.ClusterVersion
	// pendingIDs have not reported a data directory that requires target. downIDs and olderIDs are those that cannot now.
	pendingIDs, downIDs, olderIDs []topology.NodeID
}

func assessUpgrade(input placement.Input) upgradeProgress {
	progress := upgradeProgress{current: topology.GetClusterVersion(input.Map), target: topology.GetRequiredClusterVersion(input.Map)}
	progress.required = progress.target
	for _, health := range input.Health {
		if health.IsUp {
			progress.target = max(progress.target, release.ClusterVersion(health.Report.MaxClusterVersion))
		}
	}
	for _, node := range input.Map.Nodes {
		health := input.Health[node.Id]
		if progress.target == progress.current || release.ClusterVersion(health.Report.GetMinClusterVersion()) >= progress.target {
			continue
		}
		if progress.pendingIDs = append(progress.pendingIDs, node.Id); !health.IsUp {
			progress.downIDs = append(progress.downIDs, node.Id)
		} else if release.ClusterVersion(health.Report.MaxClusterVersion) < progress.target {
			progress.olderIDs = append(progress.olderIDs, node.Id)
		}
	}
	return progress
}

// planNextMap first requires the target of every data directory, and activates it once each has stored that. So no
// earlier release can start on a directory that holds data of the target.
func (p upgradeProgress) planNextMap(current *topologypb.ClusterMap) (*topologypb.ClusterMap, error) {
	switch {
	case len(p.olderIDs) > 0:
		return nil, errcode.New(errcode.InvalidArgument, "nodes %v run a release without cluster version %d; restart them on the newer release first", p.olderIDs, p.target)
	case len(p.downIDs) > 0:
		return nil, errcode.New(errcode.InvalidArgument, "nodes %v are down, and may lack cluster version %d; start them on the newer release, or remove them", p.downIDs, p.target)
	case p.target == p.current || len(p.pendingIDs) > 0 && topology.GetRequiredClusterVersion(current) == p.target:
		return current, nil
	}
	next := current.CloneVT()
	if next.Epoch, next.RequiredClusterVersion = next.Epoch+1, uint32(p.target); len(p.pendingIDs) == 0 {
		next.ClusterVersion = uint32(p.target)
	}
	return next, nil
}

// listNotices returns the operator's next step, if an upgrade is in progress.
func (p upgradeProgress) listNotices() []string {
	switch {
	case p.target == p.current:
		return nil
	case p.required > p.current:
		return []string{fmt.Sprintf("the upgrade to cluster version %d is being finalized, so no node can go back; it waits for nodes %v", p.required, p.pendingIDs)}
	case len(p.olderIDs) > 0:
		return []string{fmt.Sprintf("an upgrade to cluster version %d is in progress; nodes %v still run the earlier release", p.target, p.olderIDs)}
	}
	return []string{fmt.Sprintf("the running nodes implement cluster version %d; `quire cluster finalize-upgrade` activates it, and rules out a downgrade", p.target)}
}

// finishFinalization takes the second step of a finalization whose caller has not waited for it.
func (c *Controller) finishFinalization(ctx context.Context) {
	if current := c.config.Machine.GetMap(); topology.GetRequiredClusterVersion(current) == topology.GetClusterVersion(current) || !c.config.Log.IsLeader() {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, passTimeout)
	defer cancel()
	if _, err := c.changeMap(ctx, func(input placement.Input) (*topologypb.ClusterMap, error) {
		if progress := assessUpgrade(input); progress.target == progress.required {
			return progress.planNextMap(input.Map)
		}
		return input.Map, nil
	}); err != nil {
		c.config.Logger.Debug("activating the required cluster version failed", "error", err)
	}
}

// finalizeUpgrade takes one step. A caller that waits for the activation repeats it while the response has pending nodes.
func (c *Controller) finalizeUpgrade(ctx context.Context, _ *quirev1.FinalizeUpgradeRequest) (*quirev1.FinalizeUpgradeResponse, error) {
	var progress upgradeProgress
	clusterMap, err := c.changeMap(ctx, func(input placement.Input) (*topologypb.ClusterMap, error) {
		progress = assessUpgrade(input)
		next, err := progress.planNextMap(input.Map)
		if err != nil || topology.GetRequiredClusterVersion(input.Map) == progress.target {
			return next, err
		}
		// A report may come from a process that an earlier release has since replaced.
		if _, outdatedIDs := c.probeMembers(ctx, input, nil); len(outdatedIDs) > 0 {
			return nil, errcode.New(errcode.Unavailable, "nodes %v have stopped or restarted since their last heartbeat", outdatedIDs)
		}
		return next, nil
	})
	if err != nil {
		return nil, err
	}
	return &quirev1.FinalizeUpgradeResponse{ClusterVersion: uint32(topology.GetClusterVersion(clusterMap)), PendingNodes: progress.pendingIDs}, nil
}
