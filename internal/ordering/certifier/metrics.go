package certifier

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	applySeconds, checkpointSeconds prometheus.Histogram
	historyBytes, outcomeBytes      prometheus.Gauge
	chosenIDCount                   prometheus.Gauge
	recordsByStatus                 [StatusWithheld + 1]prometheus.Counter
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	m := &metrics{
		applySeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "quire_certifier_apply_seconds", Help: "Time to apply one log entry.",
			Buckets: prometheus.ExponentialBuckets(2e-6, 2, 18),
		}),
		checkpointSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "quire_certifier_checkpoint_seconds", Help: "Time to write one checkpoint, with its flush and merges.",
			Buckets: prometheus.ExponentialBuckets(1e-3, 2, 16),
		}),
		historyBytes: factory.NewGauge(prometheus.GaugeOpts{Name: "quire_certifier_history_bytes", Help: "Memory of the conflict history."}),
		outcomeBytes: factory.NewGauge(prometheus.GaugeOpts{Name: "quire_certifier_outcome_bytes", Help: "Size of the outcome files."}),
		chosenIDCount: factory.NewGauge(prometheus.GaugeOpts{
			Name: "quire_certifier_chosen_ids", Help: "Outcomes in the outcome files that never expire, because a caller chose the id.",
		}),
	}
	records := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "quire_certifier_records_total", Help: "Applied records, including duplicates and replays, by status.",
	}, []string{"status"})
	for status := StatusCommitted; status <= StatusWithheld; status++ {
		m.recordsByStatus[status] = records.WithLabelValues(status.String())
	}
	return m
}

func (m *metrics) observeEntry(result *Result, historyBytes int, duration time.Duration) {
	m.applySeconds.Observe(duration.Seconds())
	m.historyBytes.Set(float64(historyBytes))
	var counts [StatusWithheld + 1]int
	for index := range result.Outcomes {
		counts[result.Outcomes[index].Status]++
	}
	for status, count := range counts {
		if count > 0 {
			m.recordsByStatus[status].Add(float64(count))
		}
	}
}
