# Writing chunks and bundle batches

All figures are from a busy machine (load average 29), and are a guide only.

## Compression of batches

Disk bytes limit the main job, and each bundle is written three times. Input: 8,192 bundles of folder transactions
(six moves and a 512-byte manifest) built from the benchmark's namespace generator, 1,435 bytes each. One run.

| Bundles per batch | Codec | Bytes per bundle | Encode | Decode |
|---|---|---|---|---|
| 1 | s2 | 1,004 | 2.2 µs | 0.8 µs |
| 16 | s2 | 928 | 2.1 µs | 0.8 µs |
| 16 | s2 better | 877 | 6.6 µs | 1.1 µs |
| 16 | zstd fastest | 799 | 10.6 µs | 2.3 µs |
| 64 | s2 | 907 | 2.3 µs | 0.8 µs |

s2 saves 1.5 KB per commit on three copies for about 4 µs (one encode, two decodes; the writer caches the plain form).
zstd would save 0.4 KB more for 11 µs more. s2 is used when it saves at least an eighth.

Wrong guess: that a batch below one disk block is not worth compressing. One bundle already shrinks by 30%, and shorter
records cross fewer block boundaries, so the threshold went from 4,096 to 512 bytes.

Whether the third member syncs each batch, stores it later or not at all is in [deferred-syncs.md](deferred-syncs.md).

## Chunk index

The index is Pebble without a write-ahead log, and a chunk enters it after its pack is synced. Indexing before the sync
would let a flushed index claim chunks that a power loss took, and peers would never send them again.
`BenchmarkStoreChunks`, one holder, four writers, 100 calls, three runs: 823, 941 and 875 MB/s for calls of 400 notes of
2 KB; 513, 1,393 and 569 MB/s for 4 MiB chunks. The runs are too short to show the disk's sustained rate.

## Slow members

A write is hedged after 40 ms plus its transfer time, or three times the lane's mean latency if that is more. A fixed
delay would double the disk load exactly when the disks are saturated. The slow call is left running, and the member is
avoided until it answers; cancelling it and retrying on a timer would delay a few writes at every retry. Calls that
nobody waits for are bounded per member (16 MiB of batches, 64 MiB of chunks); past that the member is skipped and told
to repair.
