package builder

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	appliedChanges, tokenizedDocuments, tokenizedBytes, unreadableBodies, writtenBytes, damagedFiles prometheus.Counter
	applySeconds, tokenizeSeconds, mergeSeconds, persistSeconds                                      prometheus.Histogram
	restoredGenerations                                                                              prometheus.Counter
	recoveries                                                                                       *prometheus.CounterVec
}

func newMetrics(registerer prometheus.Registerer, host *Host) metrics {
	const prefix = "quire_builder_"
	factory := promauto.With(registerer)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: prefix + name, Help: help})
	}
	newHistogram := func(name, help string) prometheus.Histogram {
		return factory.NewHistogram(prometheus.HistogramOpts{Name: prefix + name, Help: help, Buckets: prometheus.ExponentialBuckets(64e-6, 2, 20)})
	}
	factory.NewGaugeFunc(
		prometheus.GaugeOpts{Name: prefix + "lag_seconds", Help: "Largest lag of a path or text generation on this node."},
		func() float64 { return host.getMaxLag().Seconds() })
	factory.NewCounterFunc(
		prometheus.CounterOpts{Name: prefix + "page_reads_total", Help: "Index pages read from disk, since they did not fit in memory."},
		func() float64 { return float64(host.pages.GetStatistics().ReadCount) })
	factory.NewCounterFunc(
		prometheus.CounterOpts{Name: prefix + "page_writes_total", Help: "Index pages written to disk, since they did not fit in memory."},
		func() float64 { return float64(host.pages.GetStatistics().WriteCount) })
	return metrics{
		appliedChanges:      newCounter("applied_changes_total", "Key changes read from the change journals."),
		tokenizedDocuments:  newCounter("tokenized_documents_total", "Bodies read and tokenized. A move or copy inside a partition adds none."),
		tokenizedBytes:      newCounter("tokenized_bytes_total", "Bytes of the tokenized bodies."),
		unreadableBodies:    newCounter("unreadable_bodies_total", "Attempts to tokenize a body that failed or were skipped after other failures."),
		writtenBytes:        newCounter("written_bytes_total", "Bytes of segments, bindings and content tables written by builders."),
		damagedFiles:        newCounter("damaged_files_total", "Index files that a builder found missing or damaged."),
		restoredGenerations: newCounter("restored_generations_total", "Past generations built from the shard stores for a later page of a search."),
		applySeconds:        newHistogram("apply_seconds", "Time to turn one page of changes into a path generation."),
		tokenizeSeconds:     newHistogram("tokenize_seconds", "Time to read one batch of bodies and build its segment."),
		mergeSeconds:        newHistogram("merge_seconds", "Time of one segment merge."),
		persistSeconds:      newHistogram("persist_seconds", "Time to persist one generation."),
		recoveries: factory.NewCounterVec(
			prometheus.CounterOpts{Name: prefix + "recoveries_total", Help: "Recoveries of a partition, by source."}, []string{"source"}),
	}
}
