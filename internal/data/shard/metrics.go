package shard

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	bundleSeconds, applySeconds, waitSeconds, syncSeconds prometheus.Histogram
	appliedCommits, importedBytes                         prometheus.Counter
	replayedBytes                                         prometheus.Counter
	historyMemoryBytes, historyDiskBytes                  prometheus.Gauge
}

func newMetrics(registerer prometheus.Registerer, replica *Replica) metrics {
	factory := promauto.With(registerer)
	newHistogram := func(name, help string) prometheus.Histogram {
		return factory.NewHistogram(prometheus.HistogramOpts{
			Name: "quire_shard_" + name, Help: help, Buckets: prometheus.ExponentialBuckets(16e-6, 2, 18),
		})
	}
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: "quire_shard_" + name, Help: help})
	}
	factory.NewGaugeFunc(
		prometheus.GaugeOpts{Name: "quire_shard_applied_version", Help: "Version through which the replica is complete."},
		func() float64 { return float64(replica.progress.getApplied()) })
	factory.NewGaugeFunc(
		prometheus.GaugeOpts{Name: "quire_shard_surplus_ranges", Help: "Ranges that the replica follows only until a successor has copied their journal."},
		func() float64 { return float64(replica.surplusRangeCount.Load()) })
	return metrics{
		bundleSeconds:  newHistogram("bundle_fetch_seconds", "Time to get and decode the bundles of one batch of commits."),
		applySeconds:   newHistogram("apply_seconds", "Time to journal and apply one batch of commits."),
		waitSeconds:    newHistogram("read_wait_seconds", "Time that a read above the applied version waited."),
		syncSeconds:    newHistogram("journal_sync_seconds", "Time of one periodic write and sync of the change journal."),
		appliedCommits: newCounter("applied_commits_total", "Commits that wrote into the replica's ranges."),
		importedBytes:  newCounter("imported_bytes_total", "Bytes of ranges copied from other replicas."),
		replayedBytes:  newCounter("replayed_bytes_total", "Bytes of missed commits read from the journals of other replicas."),

		historyMemoryBytes: factory.NewGauge(prometheus.GaugeOpts{Name: "quire_shard_history_memory_bytes", Help: "Memory of unwritten retained history, and of the indexes of its files."}),
		historyDiskBytes:   factory.NewGauge(prometheus.GaugeOpts{Name: "quire_shard_history_disk_bytes", Help: "Size of the files of retained history, without chunks."}),
	}
}
