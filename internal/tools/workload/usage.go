package workload

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"sync"
	"time"

	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/tools/workload/hostagent"
)

const (
	counterTimeout = 5 * time.Second
	// RoleGenerator is the role of the processes and hosts that run the workload.
	RoleGenerator = "generator"
	// roleLocalHost is the whole machine of a run without agents.
	roleLocalHost = "local-host"
)

// CounterKind is the quantity that a counter measures.
type CounterKind string

// The counters of a process. Messages are named by method and direction, socket writes by traffic
// class, and the sum and count of a stage's durations by the stage.
const (
	CounterCPUSeconds   CounterKind = "cpu_seconds"
	CounterMessages     CounterKind = "messages"
	CounterMessageBytes CounterKind = "message_bytes"
	CounterSocketWrites CounterKind = "socket_writes"
	CounterStageSeconds CounterKind = "stage_seconds"
	CounterStageCalls   CounterKind = "stage_calls"
)

// The counters of a host. The rate of counterHostUtilization is the busy fraction of its cores.
const (
	counterHostCPUSeconds  CounterKind = "host_cpu_seconds"
	counterHostUtilization CounterKind = "host_utilization"
	counterHostSteal       CounterKind = "host_steal"
	counterPackets         CounterKind = "packets"
	counterPacketBytes     CounterKind = "packet_bytes"
)

// CounterID identifies a counter of one CounterSource.
type CounterID struct {
	Kind CounterKind `json:"kind"`
	Name string      `json:"name,omitempty"`
}

// CounterSource is a process or a host with cumulative counters.
type CounterSource struct {
	Role string
	// Address is the HOST:PORT of a remote source.
	Address      string
	ReadCounters func(ctx context.Context) (map[CounterID]float64, error)
}

// CounterRate is the increase per second of one counter of one source.
type CounterRate struct {
	Role string `json:"role"`
	CounterID
	PerSecond float64 `json:"per_second"`
}

// Agent is the address of a hostagent. Role applies unless the backend has a server on that host.
type Agent struct{ Role, Address string }

// usageMonitor holds the rates of all counters in the measured interval.
type usageMonitor struct {
	sources []CounterSource
	mutex   sync.Mutex
	rates   []CounterRate
	// rateIndexes is keyed by an element of rates without its PerSecond.
	rateIndexes map[CounterRate]int
	problems    problemLog
}

// findCounterSources selects this process and, in the first part only, every server and host.
func (r *runner) findCounterSources(ctx context.Context) {
	provider, hasCounters := r.backend.(CounterProvider)
	r.usage.sources = []CounterSource{{Role: RoleGenerator, ReadCounters: func(context.Context) (map[CounterID]float64, error) {
		counters := map[CounterID]float64{}
		if hasCounters {
			counters = provider.ReadClientCounters()
		}
		if cpuTime := getProcessCPUTime(); cpuTime > 0 {
			counters[CounterID{Kind: CounterCPUSeconds}] = cpuTime.Seconds()
		}
		return counters, nil
	}}}
	if r.options.Part.Index != 0 {
		return
	}
	rolesByHost := map[string]string{}
	if hasCounters {
		ctx, cancel := context.WithTimeout(ctx, counterTimeout)
		defer cancel()
		servers, err := provider.ListCounterSources(ctx)
		if err != nil {
			r.usage.problems.addProblem("list the servers: %v", err)
		}
		for _, server := range servers {
			rolesByHost[getHost(server.Address)] = server.Role
		}
		r.usage.sources = append(r.usage.sources, servers...)
	}
	for _, agent := range r.options.Agents {
		r.usage.sources = append(r.usage.sources, CounterSource{
			Role: cmp.Or(rolesByHost[getHost(agent.Address)], agent.Role), Address: agent.Address,
			ReadCounters: func(ctx context.Context) (map[CounterID]float64, error) {
				return convertHostCounters(hostagent.FetchCounters(ctx, agent.Address))
			},
		})
	}
	if len(r.options.Agents) == 0 {
		r.usage.sources = append(r.usage.sources, CounterSource{Role: roleLocalHost, ReadCounters: func(context.Context) (map[CounterID]float64, error) {
			return convertHostCounters(hostagent.ReadCounters(""))
		}})
	}
}

// getHost returns the host of address, or "" if it is not HOST:PORT.
func getHost(address string) string {
	host, _, _ := net.SplitHostPort(address)
	return host
}

func convertHostCounters(host hostagent.Counters, err error) (map[CounterID]float64, error) {
	return map[CounterID]float64{
		{Kind: counterHostCPUSeconds}: host.BusySeconds, {Kind: counterHostUtilization}: divide(host.BusySeconds, float64(host.CoreCount)),
		{Kind: counterHostSteal}: divide(host.StolenSeconds, float64(host.CoreCount)),
		{Kind: counterPackets}:   float64(host.SentPacketCount), {Kind: counterPacketBytes}: float64(host.SentBytes),
	}, err
}

// monitorUsage reads every source at the start of the measured interval, and at its end or interruption.
func (r *runner) monitorUsage(ctx context.Context) {
	if !lifetime.Sleep(ctx, r.options.Warmup-r.getElapsed()) {
		return
	}
	r.usage.rateIndexes = map[CounterRate]int{}
	var readers sync.WaitGroup
	defer readers.Wait()
	for _, source := range r.usage.sources {
		readers.Go(func() {
			rates, err := source.measureRates(ctx, r.start.Add(r.end))
			if err != nil {
				r.usage.problems.addProblem("%s %s: %v", source.Role, source.Address, err)
			}
			r.usage.mutex.Lock()
			defer r.usage.mutex.Unlock()
			r.usage.addRates(rates)
		})
	}
}

// addRates sums the counters that have a name over the sources of a role, which keeps a report of many nodes small.
func (m *usageMonitor) addRates(rates []CounterRate) {
	for _, rate := range rates {
		key := CounterRate{Role: rate.Role, CounterID: rate.CounterID}
		if index, isKnown := m.rateIndexes[key]; isKnown && rate.Name != "" {
			m.rates[index].PerSecond += rate.PerSecond
		} else {
			m.rateIndexes[key], m.rates = len(m.rates), append(m.rates, rate)
		}
	}
}

// measureRates returns the counters that increased from now until endTime or the end of ctx.
func (s CounterSource) measureRates(ctx context.Context, endTime time.Time) ([]CounterRate, error) {
	readCounters := func() (map[CounterID]float64, error) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), counterTimeout)
		defer cancel()
		return s.ReadCounters(ctx)
	}
	first, err := readCounters()
	if err != nil {
		return nil, err
	}
	startTime := time.Now()
	lifetime.Sleep(ctx, time.Until(endTime))
	last, err := readCounters()
	if err != nil {
		return nil, err
	}
	elapsedSeconds := time.Since(startTime).Seconds()
	var rates []CounterRate
	for id, value := range last {
		if value < first[id] {
			return nil, fmt.Errorf("counter %s decreased, so the source restarted during the run", id.Kind)
		} else if value > first[id] {
			rates = append(rates, CounterRate{Role: s.Role, CounterID: id, PerSecond: divide(value-first[id], elapsedSeconds)})
		}
	}
	return rates, nil
}
