package workload

import (
	"context"
	"fmt"
	"math"
	"time"
)

// minSearchRate is the lowest rate that FindCapacity tries.
const minSearchRate = 10

// CapacityOptions configure FindCapacity.
type CapacityOptions struct {
	// Run holds the first rate to try, and the duration for which the capacity must be sustained.
	Run RunOptions
	// TrialDuration is the duration of the shorter runs that bracket the capacity.
	TrialDuration time.Duration
	// Precision is the relative width of the final bracket.
	Precision float64
	// OnTrial, if not nil, receives the report of each run.
	OnTrial func(*Report)
}

// Validate returns an error that names the first invalid option.
func (o CapacityOptions) Validate() error {
	switch {
	case o.TrialDuration <= 0 || o.TrialDuration > maxDuration:
		return fmt.Errorf("trial duration %v must be positive and at most %v", o.TrialDuration, maxDuration)
	case o.Precision < 0.005 || !isWithin(o.Precision, 0.5):
		return fmt.Errorf("precision %g is outside 0.005 to 0.5", o.Precision)
	case o.Run.Rate < minSearchRate:
		return fmt.Errorf("start rate %g is below %d", o.Run.Rate, minSearchRate)
	case o.Run.Part.Count != 1 || o.Run.Scenario == ScenarioOverload || o.Run.Scenario == ScenarioHotTenant:
		return fmt.Errorf("a capacity search needs part 1/1 and a constant rate; got part %s and scenario %q", o.Run.Part, o.Run.Scenario)
	}
	return o.Run.Validate()
}

// CapacityReport is the result of FindCapacity.
type CapacityReport struct {
	// Capacity is 0 if no rate was sustained or an audit failed.
	Capacity float64 `json:"capacity_per_second"`
	AuditOK  bool    `json:"audit_ok"`
	// Trials holds every run in order. The last one confirms a capacity above 0.
	Trials []*Report `json:"trials"`
}

// FindCapacity searches for the highest sustained rate. Each run has its own seed.
func FindCapacity(ctx context.Context, backend Backend, options CapacityOptions) (*CapacityReport, error) {
	if err := options.Validate(); err != nil {
		return nil, err
	}
	report := &CapacityReport{AuditOK: true}
	search := capacitySearch{precision: options.Precision, rate: options.Run.Rate}
	for {
		trialOptions := options.Run
		trialOptions.Rate = search.rate
		trialOptions.Seed += uint64(len(report.Trials))
		if !search.isConfirming {
			trialOptions.Duration = options.TrialDuration
		}
		trial, err := Run(ctx, backend, trialOptions)
		if err != nil {
			return nil, fmt.Errorf("run at %g/s: %w", search.rate, err)
		}
		report.Trials = append(report.Trials, trial)
		if options.OnTrial != nil {
			options.OnTrial(trial)
		}
		if report.AuditOK = trial.AuditOK; !report.AuditOK {
			return report, nil
		}
		if trial.IsSustained && search.isConfirming {
			report.Capacity = search.rate
			return report, nil
		}
		if search.advance(trial.IsSustained); search.rate < minSearchRate {
			return report, nil
		}
	}
}

// capacitySearch doubles or halves the rate until it has a bracket, bisects the bracket, and then
// confirms its lower end, descending in growing steps until a confirmation succeeds.
type capacitySearch struct {
	precision float64
	// rate is the next rate to try.
	rate         float64
	isConfirming bool
	// sustainedRate and failedRate are the bracket; 0 is an open end.
	sustainedRate, failedRate float64
	failedConfirmationCount   int
}

func (s *capacitySearch) advance(isSustained bool) {
	if s.isConfirming {
		s.failedConfirmationCount++
		s.rate = math.Floor(s.rate / math.Pow(1+s.precision, float64(s.failedConfirmationCount)))
		return
	}
	if isSustained {
		s.sustainedRate = s.rate
	} else {
		s.failedRate = s.rate
	}
	switch {
	case s.sustainedRate == 0:
		s.rate /= 2
	case s.failedRate == 0 && 2*s.rate <= maxRate:
		s.rate *= 2
	case s.failedRate > s.sustainedRate*(1+s.precision)+1:
		s.rate = math.Round(math.Sqrt(s.sustainedRate * s.failedRate))
	default:
		s.rate, s.isConfirming = s.sustainedRate, true
	}
}
