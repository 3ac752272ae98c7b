//go:build linux

package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/signal"
	"runtime"
	"slices"
	"syscall"
	"time"

	"github.com/spf13/pflag"

	"github.com/palisade-docs/quire/internal/base/heapsize"
	"github.com/palisade-docs/quire/internal/tools/workload"
	"github.com/palisade-docs/quire/internal/tools/workload/namespace"
	"github.com/palisade-docs/quire/internal/tools/workload/quirebackend"
)

const (
	// loadShare is the default rate as a fraction of the capacity.
	loadShare    = 0.7
	maxNodeCount = 200
)

var (
	targetRoles    = []string{"leader", "follower", "gateway", "storage"}
	dedicatedRoles = []string{"voter", "voter", "voter", "voter", "voter", "gateway", "gateway", "gateway"}
)

type settings struct {
	binary, nextBinary, directory                      string
	nodeCount, objectCount                             int
	hasSeparateRoles, isJSON                           bool
	longAbsence, zoneOutage, repairDelay               time.Duration
	meanPause, linkDelay                               time.Duration
	generatorCount, observerCount, voterProcessorCount int
	maxShardBytes                                      uint64
	scenarioNames, roles, conditionNames               []string
	load                                               workload.RunOptions
}

// Other threads enter the namespaces of the nodes, and the main thread identifies that of the router.
func init() { runtime.LockOSThread() }

func main() {
	parsed, err := parseSettings(os.Args[1:])
	if errors.Is(err, pflag.ErrHelp) {
		return
	} else if err != nil {
		fmt.Fprintln(os.Stderr, "failures:", err)
		os.Exit(2)
	}
	heapsize.StartTuning()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err = parsed.runBenchmark(ctx)
	if stop(); err != nil {
		fmt.Fprintln(os.Stderr, "failures:", err)
		os.Exit(1)
	}
}

func parseSettings(arguments []string) (*settings, error) {
	var allNames []string
	for _, known := range scenarios {
		allNames = append(allNames, known.name)
	}
	s, flags := &settings{load: workload.GetDefaultRunOptions()}, pflag.NewFlagSet("failures", pflag.ContinueOnError)
	flags.StringVar(&s.binary, "binary", "bin/quire", "`FILE` of the server")
	flags.StringVar(&s.nextBinary, "next-binary", "", "`FILE` to which rolling-upgrade upgrades (default --binary)")
	flags.StringVar(&s.directory, "dir", "", "new `DIR` that keeps the data and logs (default: a temporary one)")
	flags.IntVar(&s.nodeCount, "nodes", 3, "number of nodes; f is 2 from five on")
	flags.BoolVar(&s.hasSeparateRoles, "separate-roles", false, "make five of the nodes voters, three gateways, and the others storage nodes")
	flags.IntVar(&s.objectCount, "objects", 500_000, "objects of 256 bytes in the namespace")
	flags.StringVar(&s.load.Mix, "mix", s.load.Mix, "transactions or peak")
	flags.Float64Var(&s.load.Rate, "rate", 0, "folder transactions per second (default: 70% of the measured capacity)")
	flags.Float64Var(&s.load.Skew.FolderRateCap, "folder-rate-cap", s.load.Skew.FolderRateCap, "transactions per second on one folder; a delay above its inverse saturates the folder")
	flags.DurationVar(&s.load.Duration, "capacity-duration", 3*time.Minute, "time for which the capacity must be sustained")
	flags.DurationVar(&s.longAbsence, "long-absence", longAbsence, "absence in the scenario of that name")
	flags.DurationVar(&s.load.LatencyLimit, "latency-limit", s.load.LatencyLimit, "p99 up to which a rate is sustained, and normal after an overload")
	flags.DurationVar(&s.zoneOutage, "zone-outage", zoneOutage, "absence of a zone")
	flags.DurationVar(&s.repairDelay, "repair-delay", 0, "the cluster's setting (default: that of cluster init)")
	flags.Uint64Var(&s.maxShardBytes, "max-shard-bytes", 0, "the cluster's setting; 1048576 gives a small namespace the stripe count of a large one")
	flags.IntVar(&s.voterProcessorCount, "voter-procs", 0, "processors of each voter with --separate-roles (default: as for other nodes)")
	flags.IntVar(&s.generatorCount, "generators", 4, "outages: number of clients that share the load")
	flags.IntVar(&s.observerCount, "observers", 12, "outages: number of further callers of the status, each once a second")
	flags.StringSliceVar(&s.conditionNames, "conditions", nil, "outages: stutter-voters or slow-links, which then last throughout each trial")
	flags.DurationVar(&s.meanPause, "mean-pause", stutterInterval, "stutter-voters: mean length of a pause, and of the run between two")
	flags.DurationVar(&s.linkDelay, "link-delay", 5*time.Millisecond, "slow-links: delay of every packet that a node sends")
	flags.StringSliceVar(&s.scenarioNames, "scenarios", allNames, "scenarios to run")
	flags.StringSliceVar(&s.roles, "targets", targetRoles, "roles of the failing node; those without a node are skipped")
	flags.BoolVar(&s.isJSON, "json", false, "print one JSON object for each trial, with its timeline")
	if err := flags.Parse(arguments); err != nil {
		return nil, err
	}
	minNodeCount, load := 3, s.load
	if s.hasSeparateRoles {
		minNodeCount += len(dedicatedRoles)
	}
	switch {
	case flags.NArg() > 0:
		return nil, fmt.Errorf("unexpected arguments %q", flags.Args())
	case s.nodeCount < minNodeCount || s.nodeCount > maxNodeCount:
		return nil, fmt.Errorf("--nodes %d is outside %d to %d", s.nodeCount, minNodeCount, maxNodeCount)
	case s.longAbsence < faultDuration:
		return nil, fmt.Errorf("--long-absence %v is below %v", s.longAbsence, faultDuration)
	case s.zoneOutage < faultDuration:
		return nil, fmt.Errorf("--zone-outage %v is below %v", s.zoneOutage, faultDuration)
	case s.generatorCount < 1 || s.generatorCount > maxNodeCount || s.observerCount < 0 || s.observerCount > maxNodeCount || s.voterProcessorCount < 0:
		return nil, fmt.Errorf("--generators %d must be 1 to %d, --observers %d 0 to %[2]d, and --voter-procs %[4]d not negative", s.generatorCount, maxNodeCount, s.observerCount, s.voterProcessorCount)
	case s.meanPause <= 0 || s.meanPause > faultDuration || s.linkDelay < 0:
		return nil, fmt.Errorf("--mean-pause %v must be positive and at most %v, and --link-delay %v not negative", s.meanPause, faultDuration, s.linkDelay)
	case !isSubset(s.conditionNames, slices.Collect(maps.Keys(conditions))):
		return nil, fmt.Errorf("--conditions is %q, expected some of %q", s.conditionNames, slices.Sorted(maps.Keys(conditions)))
	case !isSubset(s.scenarioNames, allNames):
		return nil, fmt.Errorf("--scenarios is %q, expected some of %q", s.scenarioNames, allNames)
	case !isSubset(s.roles, targetRoles):
		return nil, fmt.Errorf("--targets is %q, expected some of %q", s.roles, targetRoles)
	}
	s.conditionNames = slices.Compact(slices.Sorted(slices.Values(s.conditionNames)))
	load.Rate = cmp.Or(load.Rate, 1)
	return s, load.Validate()
}

func isSubset(subset, set []string) bool {
	return !slices.ContainsFunc(subset, func(element string) bool { return !slices.Contains(set, element) })
}

func (s *settings) runBenchmark(ctx context.Context) (err error) {
	if s.directory != "" {
		err = os.Mkdir(s.directory, 0o700)
	} else if s.directory, err = os.MkdirTemp("", "quire-failures-"); err == nil {
		defer func() { err = errors.Join(err, os.RemoveAll(s.directory)) }()
	}
	if err := errors.Join(err, startRouter(s.linkDelay)); err != nil {
		return err
	}
	roles := make([]string, s.nodeCount)
	if s.hasSeparateRoles {
		roles = slices.Concat(dedicatedRoles, slices.Repeat([]string{"storage"}, s.nodeCount-len(dedicatedRoles)))
	}
	running := &cluster{}
	defer running.stopNodes()
	if err := running.startNodes(ctx, s, roles); err != nil {
		return err
	}
	if _, err := running.waitUntilHealthy(ctx); err != nil {
		return err
	}
	if err := s.prepareLoad(ctx, quirebackend.New(running.client)); err != nil {
		return err
	}
	return s.runTrials(ctx, running)
}

// prepareLoad stores the namespace, and chooses the rate unless it is set.
func (s *settings) prepareLoad(ctx context.Context, backend workload.Backend) error {
	parameters := namespace.Parameters{FormatVersion: namespace.FormatVersion, ObjectCount: s.objectCount, Seed: 1, ObjectBytes: 256, ManifestBytes: namespace.DefaultManifestBytes}
	if _, err := workload.Load(ctx, backend, workload.LoadOptions{Parameters: parameters, Part: workload.Part{Count: 1}, Concurrency: 16}); err != nil || s.load.Rate > 0 {
		return err
	}
	options := workload.CapacityOptions{Run: s.load, TrialDuration: 10 * time.Second, Precision: 0.1, OnTrial: func(report *workload.Report) {
		fmt.Fprintf(os.Stderr, "%.0f/s: p99 %v ms, sustained %t\n", report.OfferedRate, report.P99, report.IsSustained)
	}}
	options.Run.Rate, options.Run.Warmup = 1000, warmupDuration
	report, err := workload.FindCapacity(ctx, backend, options)
	if err != nil {
		return err
	} else if report.Capacity == 0 {
		return fmt.Errorf("no rate was sustained, and audit_ok is %t; set --rate", report.AuditOK)
	}
	s.load.Rate = loadShare * report.Capacity
	fmt.Fprintf(os.Stderr, "the capacity is %.0f/s; the scenarios run at %.0f/s\n", report.Capacity, s.load.Rate)
	return nil
}

func (s *settings) listTrials(running *cluster) (trials []*trial) {
	for _, selected := range scenarios {
		roles := s.roles
		if !slices.Contains(s.scenarioNames, selected.name) {
			continue
		} else if selected.targetCount == 0 {
			roles = []string{""}
		}
		switch selected.duration {
		case longAbsence:
			selected.duration = s.longAbsence
		case zoneOutage:
			selected.duration = s.zoneOutage.Truncate(time.Second)
		}
		for _, role := range roles {
			added := &trial{cluster: running, scenario: &selected, load: s.load, settings: s, result: result{Scenario: selected.name, Role: role}}
			added.load.Seed += uint64(len(trials))
			trials = append(trials, added)
		}
	}
	return trials
}

func (s *settings) runTrials(ctx context.Context, running *cluster) error {
	var trialCount, missCount int
	for _, current := range s.listTrials(running) {
		isApplicable, err := current.prepareCluster(ctx)
		if isApplicable {
			err = current.runLoad(ctx)
		}
		switch {
		case err != nil:
			return fmt.Errorf("scenario %s %s: %w", current.result.Scenario, current.result.Role, err)
		case !isApplicable:
			continue
		case !s.isJSON:
			fmt.Println(current.result.formatSummary())
		default:
			fmt.Fprintln(os.Stderr, current.result.formatSummary())
			if err := json.NewEncoder(os.Stdout).Encode(current.result); err != nil {
				return err
			}
		}
		trialCount, missCount = trialCount+1, missCount+min(1, len(current.result.Misses))
	}
	if missCount > 0 || trialCount == 0 {
		return fmt.Errorf("%d trials ran, and %d missed a target", trialCount, missCount)
	}
	return nil
}
