package quire

import (
	"context"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/client/routing"
	"github.com/palisade-docs/quire/internal/rpc/api"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// ClusterSettings holds the settings in force. See InitOptions.
type ClusterSettings struct {
	ConflictWindowMs         uint64 `json:"conflict_window_ms"`
	ReadWindowMs             uint64 `json:"read_window_ms"`
	OutcomeRetentionMs       uint64 `json:"outcome_retention_ms"`
	JournalRetentionMs       uint64 `json:"journal_retention_ms"`
	UploadLeaseMs            uint64 `json:"upload_lease_ms"`
	RepairDelayMs            uint64 `json:"repair_delay_ms"`
	MaxShardBytes            uint64 `json:"max_shard_bytes"`
	MaxIndexPartitionObjects uint64 `json:"max_index_partition_objects"`
}

func convertSettings(settings *quirev1.ClusterSettings) ClusterSettings {
	return ClusterSettings{
		ConflictWindowMs: settings.GetConflictWindowMs(), ReadWindowMs: settings.GetReadWindowMs(),
		OutcomeRetentionMs: settings.GetOutcomeRetentionMs(), JournalRetentionMs: settings.GetJournalRetentionMs(),
		UploadLeaseMs: settings.GetUploadLeaseMs(), RepairDelayMs: settings.GetRepairDelayMs(),
		MaxShardBytes: settings.GetMaxShardBytes(), MaxIndexPartitionObjects: settings.GetMaxIndexPartitionObjects(),
	}
}

// ConfigureOptions holds changes to a running cluster.
type ConfigureOptions struct {
	// A zero field stays as it is. OutcomeRetention is at least 30 minutes.
	InitOptions
	// UseDefaultFaultTolerance makes the fault tolerance follow the node count again.
	UseDefaultFaultTolerance bool
	// CodingDelay, if not nil, is the age from which large bodies are erasure-coded. 0 turns that off, and restores their replicas.
	CodingDelay *time.Duration
}

// ConfigureResult describes the configuration after a change.
type ConfigureResult struct {
	// TargetFaultTolerance becomes ClusterStatus.FaultTolerance once the copies for it are made.
	TargetFaultTolerance int             `json:"target_fault_tolerance"`
	Settings             ClusterSettings `json:"settings"`
	// CodingDelayMs is 0 if erasure coding is off.
	CodingDelayMs uint64 `json:"coding_delay_ms"`
}

// invokeChange resends an idempotent request until its outcome is known. If it gives up after an
// attempt that may have taken effect, the error is ErrOutcomeUnknown.
func invokeChange[Request, Response any](ctx context.Context, c *Client, send routing.SendFunc[Request, Response], request *Request) (*Response, error) {
	options := &routing.Options{IsDecision: true, HedgeDelay: routing.BulkHedgeDelay}
	response, err := sendRequest(ctx, c, options, send, request)
	if err != nil && options.HasUnknownEffect {
		return nil, newUnknownChangeError(err)
	}
	return response, err
}

// maxCommandAttempts bounds the sends of a cluster command that concurrent commands invalidate.
const maxCommandAttempts = 32

// invokeCommand is invokeChange for a request that is conditional on the map epoch at the start of the
// call. A copy that is delayed in the network or in a gateway then cannot undo a later command. After an
// attempt with an unknown effect, only a command that isIrreversible is sent with a newer epoch.
func invokeCommand[Request, Response any](ctx context.Context, c *Client, send routing.SendFunc[Request, Response], isIrreversible bool, buildRequest func(mapEpoch uint64) *Request) (*Response, error) {
	hasUnknownEffect := false
	var err error
	for range maxCommandAttempts {
		// Unlike the status, this needs no right beyond those of the command.
		var current *quirev1.ConfigureClusterResponse
		if current, err = sendRequest(ctx, c, &routing.Options{}, api.ConfigureCluster.Call, &quirev1.ConfigureClusterRequest{}); err != nil {
			break
		}
		options := &routing.Options{IsDecision: true, HedgeDelay: routing.BulkHedgeDelay}
		var response *Response
		if response, err = sendRequest(ctx, c, options, send, buildRequest(current.MapEpoch)); err == nil {
			return response, nil
		}
		hasUnknownEffect = hasUnknownEffect || options.HasUnknownEffect
		if string(convertError(err).Code) != string(errcode.PreconditionFailed) || hasUnknownEffect && !isIrreversible {
			break
		}
		err = newError(CodeOverloaded, "another cluster command came first in each of %d attempts", maxCommandAttempts)
	}
	if hasUnknownEffect {
		return nil, newUnknownChangeError(err)
	}
	return nil, err
}

func newUnknownChangeError(cause error) error {
	return newUnknownEffectError("the change may have taken effect, and is safe to repeat", cause)
}

// ConfigureCluster changes the fault tolerance and the settings.
func (c *Client) ConfigureCluster(ctx context.Context, options ConfigureOptions) (ConfigureResult, error) {
	changes, err := buildInitRequest(nil, options.InitOptions)
	if err != nil {
		return ConfigureResult{}, err
	}
	var codingDelayMs *uint64
	if delay := options.CodingDelay; delay != nil {
		if *delay != 0 && *delay < time.Second {
			return ConfigureResult{}, errcode.New(errcode.InvalidArgument, "the coding delay is %v; expected at least 1s", *delay)
		}
		codingDelayMs = new(uint64(delay.Milliseconds()))
	}
	response, err := invokeCommand(ctx, c, api.ConfigureCluster.Call, false, func(mapEpoch uint64) *quirev1.ConfigureClusterRequest {
		return &quirev1.ConfigureClusterRequest{
			FaultTolerance: changes.FaultTolerance, Settings: changes.Settings, UseDefaultFaultTolerance: options.UseDefaultFaultTolerance, MapEpoch: mapEpoch,
			CodingDelayMs: codingDelayMs,
		}
	})
	if err == nil && codingDelayMs != nil && response.CodingDelayMs != *codingDelayMs {
		err = errcode.New(errcode.InvalidArgument, "the cluster has ignored the coding delay, as release 0.6.0 does; finish its upgrade first")
	}
	return ConfigureResult{
		TargetFaultTolerance: int(response.GetTargetFaultTolerance()), Settings: convertSettings(response.GetSettings()), CodingDelayMs: response.GetCodingDelayMs(),
	}, err
}

// DrainNode starts moving every role and all data off a node. The node's state in the cluster status
// is "drained" once that is done, and it stays a member until RemoveNode. A drain that would lower the
// fault tolerance is refused: state the lower one with ConfigureCluster first.
func (c *Client) DrainNode(ctx context.Context, id uint64) error {
	return c.setDraining(ctx, id, true)
}

// CancelDrain returns a draining or drained node to service.
func (c *Client) CancelDrain(ctx context.Context, id uint64) error {
	return c.setDraining(ctx, id, false)
}

func (c *Client) setDraining(ctx context.Context, id uint64, isDraining bool) error {
	_, err := invokeCommand(ctx, c, api.DrainNode.Call, false, func(mapEpoch uint64) *quirev1.DrainNodeRequest {
		return &quirev1.DrainNodeRequest{NodeId: id, Cancel: !isDraining, MapEpoch: mapEpoch}
	})
	return err
}

// RemoveOptions holds the options of RemoveNode.
type RemoveOptions struct {
	// Force removes the node even if the fault tolerance falls. It accepts no loss of data.
	Force bool
	// AcceptDataLoss removes the node even if it may have the only copy of some data, which is then lost.
	AcceptDataLoss bool
}

// RemoveNode ends a node's membership for good. Its process stops if it is running, after a voter has
// handed over its vote.
func (c *Client) RemoveNode(ctx context.Context, id uint64, options RemoveOptions) error {
	_, err := invokeCommand(ctx, c, api.RemoveNode.Call, true, func(mapEpoch uint64) *quirev1.RemoveNodeRequest {
		return &quirev1.RemoveNodeRequest{NodeId: id, Force: options.Force, AcceptDataLoss: options.AcceptDataLoss, MapEpoch: mapEpoch}
	})
	return err
}

// RecoveryPlan says why a cluster has no leader, and what a forced recovery would do.
type RecoveryPlan struct {
	// Leader is a node id, or 0.
	Leader uint64        `json:"leader"`
	Voters []VoterStatus `json:"voters"`
	// MissingVoters are those that restarted voters wait for. A reachable one has a damaged log.
	MissingVoters []uint64 `json:"missing_voters"`
	// SilentEndpoints are the members and seeds that do not answer. If they run, they may have a leader of their own.
	SilentEndpoints []string `json:"silent_endpoints"`
	// RetainedLogIndex is the end of the most recent reachable log. Commits after it would be lost.
	RetainedLogIndex uint64 `json:"retained_log_index"`
	// Obstacle says why a forced recovery is unnecessary or cannot work. It is empty if it can.
	Obstacle string `json:"obstacle"`
	// ResumeObstacle is the same for ResumeCluster.
	ResumeObstacle string `json:"resume_obstacle"`
	// HasReleaseMismatch reports that Obstacle names a running voter of an incompatible release.
	HasReleaseMismatch bool `json:"release_mismatch"`
}

// VoterStatus describes one voter of a RecoveryPlan.
type VoterStatus struct {
	ID          uint64 `json:"id"`
	Endpoint    string `json:"endpoint"`
	IsReachable bool   `json:"reachable"`
	// WaitReason says what the voter waits for after a restart, if anything.
	WaitReason   string `json:"wait_reason"`
	LastLogIndex uint64 `json:"last_log_index"`
}

// recoveryDuration is above the time in which a gateway plans a forced recovery and waits for its fence.
const recoveryDuration = 8 * time.Second

// PlanRecovery asks the voters for their state. It needs no leader, and changes nothing.
func (c *Client) PlanRecovery(ctx context.Context) (*RecoveryPlan, error) {
	options := &routing.Options{HedgeDelay: routing.BulkHedgeDelay}
	response, err := sendRequest(ctx, c, options, api.RecoverCluster.Call, &quirev1.RecoverClusterRequest{})
	if err != nil {
		return nil, err
	}
	if mismatch := c.router.CheckReleases(); mismatch != nil && response.Leader == 0 {
		response.Obstacle, response.HasReleaseMismatch = mismatch.Error(), true
	}
	if response.Obstacle == "" {
		c.recoveryGateway.Store(options.Gateway)
	}
	plan := &RecoveryPlan{
		Leader: response.Leader, ResumeObstacle: response.ResumeObstacle, MissingVoters: append([]uint64{}, response.MissingVoters...),
		RetainedLogIndex: response.RetainedLogIndex, Obstacle: response.Obstacle, HasReleaseMismatch: response.HasReleaseMismatch,
		SilentEndpoints: append([]string{}, response.SilentEndpoints...),
	}
	for _, voter := range response.Voters {
		plan.Voters = append(plan.Voters, VoterStatus{
			ID: voter.Id, Endpoint: voter.Endpoint, IsReachable: voter.IsReachable, WaitReason: voter.WaitReason, LastLogIndex: voter.LastLogIndex,
		})
	}
	return plan, nil
}

// ResumeCluster lets the voters elect a leader without plan.MissingVoters. The caller states that no other voter runs
// on an older copy of its disk. It refuses if a reachable node has seen a commit that those voters lack, and changes
// nothing if they have a leader. The version jumps, as after ForceRecovery. It does not wait for the election. stoppedEndpoints are as in ForceRecovery.
func (c *Client) ResumeCluster(ctx context.Context, plan *RecoveryPlan, stoppedEndpoints ...string) error {
	if plan.Leader != 0 {
		return nil
	}
	if plan.ResumeObstacle != "" {
		return newError(CodeInvalidArgument, "cannot resume: %s", plan.ResumeObstacle)
	}
	options := c.newRecoveryOptions()
	_, err := sendRequest(ctx, c, options, api.ResumeCluster.Call, &quirev1.ResumeClusterRequest{LostVoters: plan.MissingVoters, StoppedEndpoints: stoppedEndpoints})
	if err != nil && options.HasUnknownEffect {
		return newUnknownChangeError(err)
	}
	return err
}

// newRecoveryOptions prevents hedging: a node across a partition refuses the recovery, and its reply would cancel the running one.
func (c *Client) newRecoveryOptions() *routing.Options {
	return &routing.Options{Gateway: c.recoveryGateway.Load(), IsDecision: true, HedgeDelay: routing.BulkHedgeDelay, ServerWait: recoveryDuration}
}

// ForceRecovery makes the restarted voters continue without plan.MissingVoters. It loses acknowledged
// commits that only those voters have, and refuses if another voter has gone missing since the plan.
// stoppedEndpoints are the addresses at which the caller has verified that no node of the cluster runs. The
// recovery is refused unless they include every node that does not answer.
func (c *Client) ForceRecovery(ctx context.Context, plan *RecoveryPlan, stoppedEndpoints ...string) error {
	if plan.Obstacle != "" {
		return newError(CodeInvalidArgument, "cannot force a recovery: %s", plan.Obstacle)
	}
	options := c.newRecoveryOptions()
	_, err := sendRequest(ctx, c, options, api.RecoverCluster.Call, &quirev1.RecoverClusterRequest{AbandonedVoters: plan.MissingVoters, StoppedEndpoints: stoppedEndpoints})
	if err != nil && options.HasUnknownEffect {
		return newUnknownChangeError(err)
	}
	return err
}
