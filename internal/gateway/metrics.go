package gateway

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	turnSeconds, snapshotSeconds, readSeconds    prometheus.Observer
	resolveSeconds, chunkSeconds, queueSeconds   prometheus.Observer
	bundleSeconds, certifySeconds, commitSeconds prometheus.Observer
	batchRecords, registerSeconds                prometheus.Observer
	committedCount, abortedCount, undecidedCount prometheus.Counter
	lateCount                                    prometheus.Counter
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	stages := factory.NewHistogramVec(prometheus.HistogramOpts{
		Name:    "quire_gateway_stage_seconds",
		Help:    "Duration of each stage of a request. The stages queue, bundle and certify are per batch.",
		Buckets: prometheus.ExponentialBuckets(25e-6, 2, 18),
	}, []string{"stage"})
	results := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "quire_gateway_commit_requests_total", Help: "Commit requests by result.",
	}, []string{"result"})
	return &metrics{
		registerSeconds: stages.WithLabelValues("register"),
		turnSeconds:     stages.WithLabelValues("turn"),
		snapshotSeconds: stages.WithLabelValues("snapshot"),
		readSeconds:     stages.WithLabelValues("read"),
		resolveSeconds:  stages.WithLabelValues("resolve"),
		chunkSeconds:    stages.WithLabelValues("chunks"),
		queueSeconds:    stages.WithLabelValues("queue"),
		bundleSeconds:   stages.WithLabelValues("bundle"),
		certifySeconds:  stages.WithLabelValues("certify"),
		commitSeconds:   stages.WithLabelValues("commit"),
		batchRecords: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "quire_gateway_batch_records", Help: "Records in each proposed batch.",
			Buckets: prometheus.ExponentialBuckets(1, 2, 11),
		}),
		lateCount: factory.NewCounter(prometheus.CounterOpts{
			Name: "quire_gateway_late_records_total", Help: "Records that were proposed after their batch, because their check had not ended.",
		}),
		committedCount: results.WithLabelValues("committed"),
		abortedCount:   results.WithLabelValues("aborted"),
		undecidedCount: results.WithLabelValues("error"),
	}
}

type stageTimer struct {
	observer  prometheus.Observer
	startedAt time.Time
}

func startStage(observer prometheus.Observer) stageTimer { return stageTimer{observer, time.Now()} }

func (t stageTimer) stop() { t.observer.Observe(time.Since(t.startedAt).Seconds()) }
