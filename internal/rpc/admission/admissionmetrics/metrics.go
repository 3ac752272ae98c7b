package admissionmetrics

import (
	"strings"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/palisade-docs/quire/internal/rpc/admission"
)

// RegisterQueues registers the metrics of queues, labelled with their names. registerer may be nil.
func RegisterQueues(registerer prometheus.Registerer, queues ...*admission.Queue) {
	factory := promauto.With(registerer)
	for _, queue := range queues {
		labels := prometheus.Labels{"queue": strings.ReplaceAll(queue.Name, " ", "_")}
		factory.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "quire_admission_utilization", Help: "Fraction of a queue's capacity that admitted work holds.", ConstLabels: labels,
		}, func() float64 {
			usage := queue.GetUsage()
			return float64(usage.HeldCost) / float64(usage.Capacity)
		})
		registerWaiters(factory, labels, queue.GetUsage)
	}
}

// RegisterScheduler registers the metrics of scheduler as those of the queue "scheduler".
func RegisterScheduler(registerer prometheus.Registerer, scheduler *admission.Scheduler) {
	registerWaiters(promauto.With(registerer), prometheus.Labels{"queue": "scheduler"}, scheduler.GetUsage)
}

func registerWaiters(factory promauto.Factory, labels prometheus.Labels, getUsage func() admission.Usage) {
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "quire_admission_waiters", Help: "Requests that wait for admission.", ConstLabels: labels,
	}, func() float64 { return float64(getUsage().WaiterCount) })
	factory.NewCounterFunc(prometheus.CounterOpts{
		Name: "quire_admission_refusals_total", Help: "Requests for capacity that a queue refused.", ConstLabels: labels,
	}, func() float64 { return float64(getUsage().RefusalCount) })
}
