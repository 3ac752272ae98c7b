package node

import (
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/procfs"

	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
)

func newRegistry() *prometheus.Registry {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}), trafficCollector{})
	return registry
}

// fillResourceUsage sets the counters of report that the platform provides.
func (n *Node) fillResourceUsage(report *topologypb.NodeReport) {
	if voter := n.voter.Load(); voter != nil {
		report.LogBytes, report.VoterVersion = voter.log.GetStatus().AppendedBytes, voter.machine.GetVersion()
	}
	usage := n.disk.GetUsage()
	report.DiskFreeBytes, report.DiskTotalBytes = usage.AvailBytes, usage.TotalBytes
	if n.config.Dial != nil {
		// A node on a simulated network shares its process with others.
		return
	}
	process, err := findOwnProcess()
	if err != nil {
		return
	}
	if status, err := process.Stat(); err == nil {
		report.CpuSeconds, report.ResidentBytes = status.CPUTime(), uint64(status.ResidentMemory())
	}
	if counters, err := process.IO(); err == nil {
		report.DiskWriteBytes = counters.WriteBytes
	}
}

var findOwnProcess = sync.OnceValues(procfs.Self)
