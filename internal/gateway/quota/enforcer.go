package quota

import (
	"context"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/data/shard"
	"github.com/palisade-docs/quire/internal/ordering/certifier"
	"github.com/palisade-docs/quire/internal/ordering/sequencer"
)

const (
	// overshootFraction of a limit bounds the sum of the shares of all nodes but any one.
	overshootFraction = 0.01
	maxJournalWait    = time.Second
	// retryDelay is about the duration of the commits in flight that a check waits for.
	retryDelay = 5 * time.Millisecond
	// maxGetKeyCount bounds the replaced values that a check holds at once.
	maxGetKeyCount = 256
)

// Write is the final state of one key in a commit.
type Write struct {
	Key string
	// MovedFrom is the key that the object has at the commit's snapshot, if it is moved.
	MovedFrom string
	// Usage is zero for a delete.
	Usage object.Usage
}

// Enforcer checks the commits of one gateway.
type Enforcer struct {
	nodeID topology.NodeID
	view   *topology.View
	leader *sequencer.Client
	table  table
	// advanceVersion tries to commit a transaction without writes.
	advanceVersion func()
}

// NewEnforcer returns an Enforcer that reads the quotas when a commit first needs them.
func NewEnforcer(nodeID topology.NodeID, view *topology.View, leader *sequencer.Client, shards *shard.Router, advanceVersion func()) *Enforcer {
	return &Enforcer{
		nodeID: nodeID, view: view, leader: leader, advanceVersion: advanceVersion,
		table: table{shards: shards, updateSlot: make(chan struct{}, 1), accounts: map[string]*account{}},
	}
}

// GetQuotaVersion returns the last commit that has changed a quota, or 0 if none has.
func (e *Enforcer) GetQuotaVersion() keyspace.Version {
	return max(e.leader.QuotaVersion.Load(), e.view.GetState().Watermarks.GetQuotaVersion())
}

// Reservation is the growth that one commit may cause.
type Reservation struct {
	commit  Commit
	growths map[*account]object.Usage
	// CreditedKeys have the replaced values without whose usage the commit would not fit. It must depend on them,
	// because a concurrent move would keep such a value under another key.
	CreditedKeys []string
}

// FinishCommit must be called once the commit has ended, with the status of its last proposal and its error.
func (r Reservation) FinishCommit(status certifier.Status, err error) {
	for charged, growth := range r.growths {
		if errcode.Has(err, errcode.OutcomeUnknown) {
			charged.retainGrowth(r.commit, growth)
		} else if charged.finishGrowth(growth); isDecision(status) {
			charged.finishDecided(r.commit.ID)
		}
	}
}

// ReserveGrowth returns QuotaExceeded if writes do not fit a quota.
func (e *Enforcer) ReserveGrowth(ctx context.Context, commit Commit, writes []Write) (Reservation, error) {
	if err := e.updateQuotas(ctx); err != nil {
		return Reservation{}, err
	}
	growths := e.table.estimateGrowth(writes)
	if growths == nil {
		return Reservation{}, nil
	}
	// A common order keeps two commits from waiting for each other's reservations.
	accounts := slices.SortedFunc(maps.Keys(growths), func(a, b *account) int { return strings.Compare(a.prefix, b.prefix) })
	reservation := Reservation{commit: commit, growths: growths}
	for index, next := range accounts {
		next.finishExpired(e.view.GetState().Watermarks.GetConflictFloor())
		if next.reserveFromShare(commit.ID, growths[next], e.getShareFraction(), e.getRestoreEnd(next.prefix)) {
			continue
		}
		if err := e.reserveExactly(ctx, &reservation, next, writes); err != nil {
			for _, reserved := range accounts[:index] {
				reserved.finishGrowth(growths[reserved])
			}
			return Reservation{}, err
		}
	}
	return reservation, nil
}

func (e *Enforcer) updateQuotas(ctx context.Context) error {
	return e.table.updateQuotas(ctx, e.GetQuotaVersion(), e.view.GetState().Watermarks.GetLastGapEnd(), e.leader.ReadVersion)
}

// getRestoreEnd returns a version that includes every restored object under prefix, which no account has admitted.
// An ended fence of any prefix counts, because the map drops the older ones.
func (e *Enforcer) getRestoreEnd(prefix string) (end keyspace.Version) {
	for _, fence := range e.view.GetState().Map.RestoreFences {
		if fence.EndVersion == 0 && (strings.HasPrefix(fence.Prefix, prefix) || strings.HasPrefix(prefix, fence.Prefix)) {
			return math.MaxUint64
		}
		end = max(end, fence.EndVersion)
	}
	return end
}

// getShareFraction divides half of overshootFraction among all nodes, and half among the commit gateways. The node
// with the newest measurement cannot overshoot, so one node counts in neither half.
func (e *Enforcer) getShareFraction() float64 {
	clusterMap := e.view.GetState().Map
	otherNodeCount := max(1, len(clusterMap.Nodes)-1)
	fraction := overshootFraction / 2 / float64(otherNodeCount)
	if clusterMap.FindNode(e.nodeID).GetIsCommitGateway() {
		fraction += overshootFraction / 2 / float64(min(max(1, clusterMap.GetCommitGatewayCount()), otherNodeCount))
	}
	return fraction
}

// reserveExactly reserves the estimated growth of target if that fits at a fresh version. Otherwise it lowers the estimate
// to the growth that writes would cause there.
func (e *Enforcer) reserveExactly(ctx context.Context, reservation *Reservation, target *account, writes []Write) error {
	estimate := reservation.growths[target]
	for hasWaited := false; ; hasWaited = true {
		current, err := target.measureUsage(ctx, e.measurePrefix)
		if err == nil {
			// The read round of the measurement may have revealed a higher limit.
			err = e.updateQuotas(ctx)
		}
		if err != nil {
			return explainTimeout(ctx, err, hasWaited, target.prefix)
		}
		if isReserved, _ := target.reserveMeasured(reservation.commit.ID, current.usage, estimate); isReserved {
			return nil
		}
		change, replacedKeys, err := e.measureChange(ctx, current.version, target.prefix, writes)
		if err != nil {
			return explainTimeout(ctx, err, hasWaited, target.prefix)
		}
		growth := object.Usage{Bytes: max(0, min(change.Bytes, estimate.Bytes)), ObjectCount: max(0, min(change.ObjectCount, estimate.ObjectCount))}
		if isReserved, err := target.reserveMeasured(reservation.commit.ID, current.usage, growth); isReserved || err != nil {
			reservation.growths[target], reservation.CreditedKeys = growth, append(reservation.CreditedKeys, replacedKeys...)
			return err
		}
		e.lookUpUndecided(ctx, target)
		target.finishExpired(e.view.GetState().Watermarks.GetConflictFloor())
		if !lifetime.Sleep(ctx, retryDelay) {
			return explainTimeout(ctx, ctx.Err(), true, target.prefix)
		}
	}
}

// explainTimeout replaces err if ctx has ended after a wait for the reservations of other commits.
func explainTimeout(ctx context.Context, err error, hasWaited bool, prefix string) error {
	if !hasWaited || ctx.Err() == nil {
		return err
	}
	return errcode.New(errcode.Overloaded, "commits in progress or with an unknown outcome have reserved the rest of the quota of prefix %q", prefix)
}

func (e *Enforcer) measurePrefix(ctx context.Context, prefix string) (result measurement, err error) {
	if result.version, err = e.leader.ReadVersion(ctx); err == nil {
		result.usage, err = e.table.shards.SumUsage(ctx, result.version, keyspace.NewPrefixRange(prefix))
	}
	return result, err
}

// measureChange returns the usage of writes under prefix, less that of the values that they replace at version.
func (e *Enforcer) measureChange(ctx context.Context, version keyspace.Version, prefix string, writes []Write) (change object.Usage, replacedKeys []string, err error) {
	var keys []string
	for _, write := range writes {
		if keyspace.MatchesPrefix(write.Key, prefix) {
			keys, change = append(keys, write.Key), change.Add(write.Usage)
		}
	}
	for group := range slices.Chunk(keys, maxGetKeyCount) {
		entries, err := e.table.shards.Get(ctx, version, group)
		if err != nil {
			return change, nil, err
		}
		for index, entry := range entries {
			if entry.Exists() {
				change, replacedKeys = change.Subtract(object.GetUsage(entry.Descriptor)), append(replacedKeys, group[index])
			}
		}
	}
	return change, replacedKeys, nil
}
