package workload

import (
	"context"
	"fmt"
	"time"
)

// Names of the scenarios.
const (
	ScenarioLargeBodies  = "large-bodies"
	ScenarioOldSnapshots = "old-snapshots"
	ScenarioHotFolder    = "hot-folder"
	ScenarioHotTenant    = "hot-tenant"
	ScenarioNeighbor     = "neighbor"
	ScenarioOverload     = "overload"
)

const (
	maxRate     = 1e7
	maxDuration = 24 * time.Hour
	maxExponent = 2

	maxImmediateRetryCount = 100
)

// RunOptions configure Run. Start from GetDefaultRunOptions.
type RunOptions struct {
	Mix string
	// Scenario is empty for the standard workload.
	Scenario string
	// Tree, if not empty, is the prefix of an imported tree that replaces the generated namespace.
	Tree string
	Seed uint64
	Skew Skew

	// Rate selects the open loop and ClientCount the closed loop. Both are totals over all parts,
	// and Rate counts only folder transactions.
	Rate        float64
	ClientCount int
	// Warmup precedes the measured Duration.
	Warmup, Duration time.Duration
	// OperationTimeout counts from the scheduled arrival.
	OperationTimeout time.Duration
	// ImmediateRetryCount is how often a failed operation is repeated at once, each time with a new OperationTimeout.
	ImmediateRetryCount int
	// LatencyLimit is the p99 up to which the rate is sustained.
	LatencyLimit time.Duration
	// TraceShare is the fraction of the folder transactions whose stages the store reports.
	TraceShare float64
	// MaxInFlight bounds the concurrent operations of this part in the open loop.
	MaxInFlight int

	Part Part
	// SharesFolders makes every part transact on every folder.
	SharesFolders bool
	// StartAt, if not zero, is when the warmup begins. It aligns the parts of a split run.
	StartAt time.Time
	// ReadStartTime, if not nil, is called once this part is ready, and replaces StartAt.
	ReadStartTime func(ctx context.Context) (time.Time, error)

	IncludesTimeline bool
	// Agents provide the counters of the hosts. Without any, the report has those of this machine.
	Agents []Agent
	// AuditTimeout bounds the audit, so that an overloaded store cannot withhold the report.
	AuditTimeout time.Duration

	// These options belong to one scenario each.
	LargeBodyBytes   int64
	SnapshotAge      time.Duration
	HotFolderRate    float64
	OverloadDuration time.Duration
	Neighbor         NeighborSchedule
	// IsNeighborExternal states that another process follows Neighbor.
	IsNeighborExternal bool

	// Sleep waits for up to 2 ms before an arrival: SleepPrecisely, or time.Sleep on a simulated clock.
	Sleep func(time.Duration)
}

// GetDefaultRunOptions returns the standard workload, without a rate or a client count.
func GetDefaultRunOptions() RunOptions {
	return RunOptions{
		Mix: MixTransactions, Seed: 1, Skew: Skew{Exponent: 0.8, FolderRateCap: 10, HotTenantShare: 0.25},
		Duration: time.Minute, OperationTimeout: 10 * time.Second, MaxInFlight: 8192, Part: Part{Count: 1},
		LargeBodyBytes: 50_000_000, SnapshotAge: 10 * time.Second, HotFolderRate: 1000, OverloadDuration: 30 * time.Second,
		Neighbor:     NeighborSchedule{Kinds: NeighborKinds[:len(NeighborKinds)-1], Period: 20 * time.Second},
		LatencyLimit: time.Duration(DefaultLatencyLimit) * time.Millisecond, AuditTimeout: 5 * time.Minute, Sleep: SleepPrecisely,
	}
}

// Validate returns an error that names the first invalid option.
func (o RunOptions) Validate() error {
	switch {
	case getMix(o.Mix) == nil:
		return fmt.Errorf("mix %q is not %s or %s", o.Mix, MixTransactions, MixPeak)
	case !isWithin(o.Rate, maxRate) || o.ClientCount < 0 || (o.Rate > 0) == (o.ClientCount > 0):
		return fmt.Errorf("rate is %g and clients is %d; set exactly one, to a positive value (rate at most %.0f)", o.Rate, o.ClientCount, maxRate)
	case o.ClientCount > 0 && o.ClientCount < o.Part.Count:
		return fmt.Errorf("clients %d is below the part count %d", o.ClientCount, o.Part.Count)
	case o.Duration <= 0 || o.Duration > maxDuration || o.Warmup < 0 || o.Warmup > maxDuration:
		return fmt.Errorf("duration %v must be positive, warmup %v not negative, and each at most %v", o.Duration, o.Warmup, maxDuration)
	case o.OperationTimeout <= 0 || o.OperationTimeout > maxRecordedLatency:
		return fmt.Errorf("operation timeout %v must be positive and at most %v", o.OperationTimeout, maxRecordedLatency)
	case o.AuditTimeout <= 0:
		return fmt.Errorf("audit timeout %v must be positive", o.AuditTimeout)
	case o.MaxInFlight < 1 || o.MaxInFlight > 1_000_000:
		return fmt.Errorf("in-flight limit %d is outside 1 to 1000000", o.MaxInFlight)
	case !isWithin(o.Skew.Exponent, maxExponent):
		return fmt.Errorf("folder skew %g is outside 0 to %d", o.Skew.Exponent, maxExponent)
	case !isWithin(o.Skew.FolderRateCap, maxRate):
		return fmt.Errorf("folder rate cap %g is outside 0 to %.0f", o.Skew.FolderRateCap, maxRate)
	case !isWithin(o.Skew.HotTenantShare, 0.9):
		return fmt.Errorf("hot tenant share %g is outside 0 to 0.9", o.Skew.HotTenantShare)
	case o.ImmediateRetryCount < 0 || o.ImmediateRetryCount > maxImmediateRetryCount:
		return fmt.Errorf("immediate retry count %d is outside 0 to %d", o.ImmediateRetryCount, maxImmediateRetryCount)
	case o.LatencyLimit <= 0:
		return fmt.Errorf("latency limit %v must be positive", o.LatencyLimit)
	case !isWithin(o.TraceShare, 1):
		return fmt.Errorf("trace share %g is outside 0 to 1", o.TraceShare)
	case o.SharesFolders && (o.Rate == 0 || o.Part.Count < 2 || o.StartAt.IsZero() && o.ReadStartTime == nil):
		return fmt.Errorf("shared folders need a rate, at least 2 parts and a start time; got rate %g and part %s", o.Rate, o.Part)
	case o.SharesFolders && o.Scenario != "":
		return fmt.Errorf("shared folders allow no scenario, got %s", o.Scenario)
	case o.Tree != "" && (o.Mix != MixTransactions || o.Part.Count != 1):
		return fmt.Errorf("tree %q needs mix %s and part 1/1, got %s and %s", o.Tree, MixTransactions, o.Mix, o.Part)
	}
	if err := o.Part.validate(); err != nil {
		return err
	}
	return o.validateScenario()
}

func (o RunOptions) validateScenario() error {
	switch o.Scenario {
	case "":
	case ScenarioLargeBodies:
		if o.LargeBodyBytes < 1 {
			return fmt.Errorf("large body size %d is below 1 byte", o.LargeBodyBytes)
		}
	case ScenarioOldSnapshots:
		if o.SnapshotAge <= 0 || o.Warmup < o.SnapshotAge {
			return fmt.Errorf("snapshot age %v must be positive and at most the warmup %v", o.SnapshotAge, o.Warmup)
		}
	case ScenarioHotFolder:
		if o.HotFolderRate == 0 || !isWithin(o.HotFolderRate, maxRate) {
			return fmt.Errorf("hot folder rate %g must be positive and at most %.0f", o.HotFolderRate, maxRate)
		}
	case ScenarioHotTenant:
		if o.Rate == 0 || o.Skew.FolderRateCap == 0 {
			return fmt.Errorf("scenario %s needs a rate and a folder rate cap; got %g and %g", o.Scenario, o.Rate, o.Skew.FolderRateCap)
		}
	case ScenarioNeighbor:
		if minDuration := o.Neighbor.Period * time.Duration(len(o.Neighbor.Kinds)); o.Rate == 0 || o.Duration < minDuration {
			return fmt.Errorf("scenario %s needs a rate and a duration of at least %v, a period for each kind; got %g and %v", o.Scenario, minDuration, o.Rate, o.Duration)
		}
		return o.Neighbor.Validate()
	case ScenarioOverload:
		if o.Rate == 0 || o.OverloadDuration < time.Second || o.Duration < o.OverloadDuration+minRecoveryWindow {
			return fmt.Errorf("scenario %s needs a rate, an overload duration of at least 1s, and a duration %v longer than that; got %g, %v and %v",
				o.Scenario, minRecoveryWindow, o.Rate, o.OverloadDuration, o.Duration)
		}
	default:
		return fmt.Errorf("scenario %q is not %s, %s, %s, %s, %s or %s", o.Scenario, ScenarioLargeBodies, ScenarioOldSnapshots, ScenarioHotFolder, ScenarioHotTenant, ScenarioNeighbor, ScenarioOverload)
	}
	return nil
}

// isWithin reports whether value is in [0, limit], which NaN is not.
func isWithin(value, limit float64) bool { return value >= 0 && value <= limit }
