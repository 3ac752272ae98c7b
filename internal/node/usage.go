package node

import (
	"sync"
	"syscall"
	"time"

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
	// This runs for each heartbeat. /proc/self/stat and io have the same values, and cost more to read.
	var used syscall.Rusage
	if syscall.Getrusage(syscall.RUSAGE_SELF, &used) == nil {
		report.CpuSeconds = time.Duration(used.Utime.Nano() + used.Stime.Nano()).Seconds()
	}
	if process, err := findOwnProcess(); err == nil {
		const linuxBlockBytes = 512
		report.DiskWriteBytes = uint64(used.Oublock) * linuxBlockBytes
		if pages, err := process.Statm(); err == nil {
			report.ResidentBytes = pages.ResidentBytes()
		}
	}
}

var findOwnProcess = sync.OnceValues(procfs.Self)
