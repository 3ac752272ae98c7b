package throttle

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// RegisterMetrics publishes the rate of each share of a Budget from NewBudget. registerer may be nil.
func (b Budget) RegisterMetrics(registerer prometheus.Registerer) {
	for name, share := range map[string]*Limiter{"repair": b.Repair, "maintenance": b.Maintenance, "scrub": b.Scrub, "journal_reads": b.JournalReads} {
		promauto.With(registerer).NewGaugeFunc(prometheus.GaugeOpts{
			Name: "quire_background_limit_bytes_per_second", Help: "The rate that this node currently allows a share of its background work.",
			ConstLabels: prometheus.Labels{"share": name},
		}, share.GetRate)
	}
}
