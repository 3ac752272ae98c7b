package consensus

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	elections, snapshotsSent, snapshotsRestored                prometheus.Counter
	syncSeconds, commitSeconds, applySeconds, readIndexSeconds prometheus.Histogram
}

func newMetrics(registerer prometheus.Registerer) metrics {
	factory := promauto.With(registerer)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: "quire_consensus_" + name, Help: help})
	}
	newHistogram := func(name, help string) prometheus.Histogram {
		return factory.NewHistogram(prometheus.HistogramOpts{
			Name: "quire_consensus_" + name, Help: help, Buckets: prometheus.ExponentialBuckets(16e-6, 2, 19),
		})
	}
	return metrics{
		elections:         newCounter("elections_total", "Elections that this node started after a successful pre-vote or a transfer."),
		snapshotsSent:     newCounter("snapshots_sent_total", "Completed snapshot transfers to followers."),
		snapshotsRestored: newCounter("snapshots_restored_total", "Snapshots restored into the state machine."),
		syncSeconds:       newHistogram("sync_seconds", "Time to write and sync one batch of log records."),
		commitSeconds:     newHistogram("commit_seconds", "Time from a proposal to its commit on the leader."),
		applySeconds:      newHistogram("apply_seconds", "Time that the state machine takes for one entry."),
		readIndexSeconds:  newHistogram("read_index_seconds", "Time from a read round's first caller to its release."),
	}
}
