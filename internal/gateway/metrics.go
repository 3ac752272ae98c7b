package gateway

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/palisade-docs/quire/internal/base/tracing"
	"github.com/palisade-docs/quire/internal/gateway/commit/pipeline"
)

type metrics struct {
	turnSeconds, snapshotSeconds, readSeconds, resolveSeconds tracing.MeteredStage
	chunkSeconds, absenceSeconds, exactAbsenceSeconds         tracing.MeteredStage
	commitSeconds                                             prometheus.Observer
	committedCount, abortedCount, undecidedCount              prometheus.Counter
	pipeline                                                  pipeline.Metrics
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
		commitSeconds:       stages.WithLabelValues("commit"),
		committedCount:      results.WithLabelValues("committed"),
		abortedCount:        results.WithLabelValues("aborted"),
		undecidedCount:      results.WithLabelValues("error"),
		pipeline: pipeline.Metrics{
			QueueSeconds:   newStage(stages, "queue"),
			BundleSeconds:  newStage(stages, "bundle"),
			CertifySeconds: newStage(stages, "certify"),
			BatchRecords: factory.NewHistogram(prometheus.HistogramOpts{
				Name: "quire_gateway_batch_records", Help: "Records in each proposed batch.",
				Buckets: prometheus.ExponentialBuckets(1, 2, 11),
			}),
			LateCount: factory.NewCounter(prometheus.CounterOpts{
				Name: "quire_gateway_late_records_total", Help: "Records that were proposed apart from their batch.",
			}),
			HeldCount: factory.NewCounter(prometheus.CounterOpts{
				Name: "quire_gateway_held_records_total", Help: "Records that waited at the leader for the holder of a folder.",
			}),
		},
	}
}

func newStage(stages *prometheus.HistogramVec, label string) tracing.MeteredStage {
	return tracing.MeteredStage{ObserveSeconds: stages.WithLabelValues(label).Observe, SpanName: "gateway." + label}
}
