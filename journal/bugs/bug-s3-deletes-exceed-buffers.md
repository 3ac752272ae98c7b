# Concurrent S3 deletes exceeded the gateway's memory

Found by a model-made test of the clients. Each delete listed 64 objects with their metadata, to find a key that keeps its bucket.
It reserved nothing for them, and kept them while it waited.

It now reserves 1 MiB during that listing, and keeps only the key. Holding the reservation until the commit was rejected, since one key's queue would
block its bucket. A batch delete also reserves for the descriptions of its keys. A delete may now wait for buffers.

That alone left the peak at 537 MiB: most was garbage, since the collector was tuned to the machine's memory. It now follows `--buffer-mib`.

`TestDeleteReservesMemoryForItsListing` shows it, and the reproduction script `s3-deletes-exceed-buffer-limit` passes.
