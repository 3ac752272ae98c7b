package gateway

import (
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/palisade-docs/quire/internal/base/tracing"
)

type metrics struct {
	turnSeconds, snapshotSeconds, readSeconds    stage
	resolveSeconds, chunkSeconds, queueSeconds   stage
	bundleSeconds, certifySeconds                stage
	absenceSeconds, exactAbsenceSeconds          stage
	batchRecords, commitSeconds                  prometheus.Observer
	committedCount, abortedCount, undecidedCount prometheus.Counter
	lateCount, heldCount                         prometheus.Counter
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
		absenceSeconds:      newStage(stages, "absence"),
		exactAbsenceSeconds: newStage(stages, "exact_absence"),
		turnSeconds:         newStage(stages, "turn"),
		snapshotSeconds:     newStage(stages, "snapshot"),
		readSeconds:         newStage(stages, "read"),
		resolveSeconds:      newStage(stages, "resolve"),
		chunkSeconds:        newStage(stages, "chunks"),
		queueSeconds:        newStage(stages, "queue"),
		bundleSeconds:       newStage(stages, "bundle"),
		certifySeconds:      newStage(stages, "certify"),
		commitSeconds:       stages.WithLabelValues("commit"),
		batchRecords: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "quire_gateway_batch_records", Help: "Records in each proposed batch.",
			Buckets: prometheus.ExponentialBuckets(1, 2, 11),
		}),
		lateCount: factory.NewCounter(prometheus.CounterOpts{
			Name: "quire_gateway_late_records_total", Help: "Records that were proposed apart from their batch.",
		}),
		heldCount: factory.NewCounter(prometheus.CounterOpts{
			Name: "quire_gateway_held_records_total", Help: "Records that waited at the leader for the holder of a folder.",
		}),
		committedCount: results.WithLabelValues("committed"),
		abortedCount:   results.WithLabelValues("aborted"),
		undecidedCount: results.WithLabelValues("error"),
	}
}

// stage is observed in a histogram for every request, and is a span of the traced ones.
type stage struct {
	observer prometheus.Observer
	spanName string
}

func newStage(stages *prometheus.HistogramVec, label string) stage {
	return stage{observer: stages.WithLabelValues(label), spanName: "gateway." + label}
}

type stageTimer struct {
	stage     stage
	trace     *tracing.Trace
	startedAt time.Time
}

func startStage(ctx context.Context, started stage) stageTimer {
	return stageTimer{started, tracing.GetTrace(ctx), time.Now()}
}

func (t stageTimer) stop() {
	now := time.Now()
	t.stage.observer.Observe(now.Sub(t.startedAt).Seconds())
	t.trace.AddSpan(t.stage.spanName, t.startedAt, now)
}
