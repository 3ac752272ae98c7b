# A legal search page got `too_large`

**Found by** a model-made test of storage. A text search for 10,000 hits with keys of 800 bytes, over 13 partitions, always failed on a node of 512 MiB.

**Cause.** The search retained a full page from each partition, and was charged for them since the [audit](../allocation-audit.md).

**Fix.** Each response of over 64 KiB is merged into the best hits as it arrives. The request is charged for its largest merge, which has at most two pages.

**Cost.** One sort for each such response. Responses that wait for their merge, at most 64, are not charged.

**Tests.** `TestRankedSearchIsChargedForTwoPages` replaces a test that required the charge for every partition. The reproduction script `full-search-page-is-too-large` passes.
