# H170: a tenant's large lease blocked the erasures of other tenants, and all purges

**Found by** a model-made tester, with the script `admission-lease-covers-other-tenants-erasures`. Under a lease for 300 puts and one erasure, another tenant's delete of an S3 version,
a `retention set` and a `purge` of other prefixes each waited for its term of 6 s. 0.5.0 does the same.

**Cause.** [H116's fix](bug-H116-lease-covers-foreign-tombstones.md) separated only the tombstones in a summary. The keys of rules, purges and erasures also share a long prefix, so the gaps between them were merged first.

**Fix.** `SummarizeLeaseRanges` also separates those kinds, and the remaining hidden keys from the visible ones. A lease omits the erasure keys themselves: they are ordered by version, so any summary of them spans tenants.
No transaction reads them, and each erasure also writes its key's conflict key, which the lease has.

**Cost.** A lease with hundreds of erasures can have 256 more ranges, and is charged for them.

**Test.** `TestSummaryOfALeaseCoversNoRetentionKeyOfAnotherTenant` fails without the fix. The script passes.
