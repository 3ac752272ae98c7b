package blob

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

func newCounter(registerer prometheus.Registerer, name, help string) prometheus.Counter {
	return promauto.With(registerer).NewCounter(prometheus.CounterOpts{Name: "quire_blob_" + name, Help: help})
}

func newLatencyHistogram(registerer prometheus.Registerer, name, help string) prometheus.Histogram {
	return promauto.With(registerer).NewHistogram(prometheus.HistogramOpts{
		Name: "quire_blob_" + name, Help: help, Buckets: prometheus.ExponentialBuckets(50e-6, 2, 17),
	})
}

type holderMetrics struct {
	storedChunkBytes, storedBatchBytes prometheus.Counter
	damagedItems, copiedItems          prometheus.Counter
	sweptChunks                        prometheus.Counter
	codedBytes, decodedBytes           prometheus.Counter
	repairedFragments, restoredStubs   prometheus.Counter
	storeBatchSeconds                  prometheus.Histogram
}

func newHolderMetrics(registerer prometheus.Registerer) holderMetrics {
	return holderMetrics{
		storedChunkBytes:  newCounter(registerer, "stored_chunk_bytes_total", "Chunk bytes that writers stored on this holder."),
		storedBatchBytes:  newCounter(registerer, "stored_batch_bytes_total", "Batch bytes, after compression, that writers stored on this holder."),
		damagedItems:      newCounter(registerer, "damaged_items_total", "Damaged copies of chunks and batches that this holder dropped."),
		copiedItems:       newCounter(registerer, "copied_items_total", "Chunks and batches that this holder copied from other members."),
		sweptChunks:       newCounter(registerer, "swept_chunks_total", "Chunks that this holder deleted as garbage."),
		codedBytes:        newCounter(registerer, "coded_bytes_total", "Bytes of the replicas that this holder deleted after erasure coding."),
		decodedBytes:      newCounter(registerer, "decoded_bytes_total", "Bytes of the replicas that this holder restored from fragments."),
		repairedFragments: newCounter(registerer, "repaired_fragments_total", "Fragments that this holder copied or reconstructed."),
		restoredStubs:     newCounter(registerer, "restored_stubs_total", "Coded chunks that all members had lost, and that this holder gave them again."),
		storeBatchSeconds: newLatencyHistogram(registerer, "store_batch_seconds", "Time for this holder to append and sync a batch."),
	}
}

type clientMetrics struct {
	chunkWrites, chunkReads        prometheus.Counter
	hedgedWrites, fetchedBundles   prometheus.Counter
	bundleBytes                    prometheus.Counter
	putBatchSeconds, bundleSeconds prometheus.Histogram
}

func newClientMetrics(registerer prometheus.Registerer) clientMetrics {
	return clientMetrics{
		chunkWrites:     newCounter(registerer, "chunk_writes_total", "Chunks that this node asked a group to store."),
		chunkReads:      newCounter(registerer, "chunk_reads_total", "Chunks that this node read, from any holder."),
		hedgedWrites:    newCounter(registerer, "hedged_writes_total", "Writes that went to a further group because a member was slow."),
		fetchedBundles:  newCounter(registerer, "fetched_bundles_total", "Bundles that were neither cached nor stored on this node."),
		bundleBytes:     newCounter(registerer, "bundle_bytes_total", "Batch bytes, before compression, that this node wrote."),
		putBatchSeconds: newLatencyHistogram(registerer, "put_batch_seconds", "Time until a batch has its write quorum."),
		bundleSeconds:   newLatencyHistogram(registerer, "get_bundles_seconds", "Time to find and verify the bundles of one call."),
	}
}
