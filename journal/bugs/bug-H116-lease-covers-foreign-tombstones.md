# A tenant's large lease blocked the prefix deletes of other tenants

**Found by** a model-made check of the lead that a root lease blocks revocations. It does not: a revocation is no record, and took 2 ms on a real node while a put waited 9 s.
But a tenant's lease for 300 puts and one recursive delete delayed another tenant's recursive delete by its whole term of 6 s. With 10 puts that took 5 ms.

**Cause.** Above 256 ranges, `SummarizeRanges` first merges the gaps whose bounds have the longest common prefix. All tombstones share a long one, so the summary covered those of other tenants, and the epoch tombstones.

**Fix.** `SummarizeLeaseRanges` summarizes each kind of tombstone separately. The leader also uses it when a repeated request extends the writes of a lease.

**Cost.** A lease with hundreds of folders can have about three times as many ranges, and is charged for them.

**Test.** `TestSummaryOfALeaseCoversNoTombstoneOfAnotherTenant` failed before. The delete on the real node now takes 46 ms.
`TestExtendedWritesCoverNoTombstoneOfAnotherTenant` covers the leader's case, which was not run on real nodes.
