# One tenant's unindexed bodies stopped text search for a whole partition

**Found by** model-made tests of search: a split or drain during an import, 4,000 small PDF files, an unreadable body, an unwritable index directory and a removed executable.
Documents that had moved away also delayed their old scope.

**Cause.** A generation could answer around unindexed documents only if the follower had recorded their keys. Any document that came from a loaded generation, a scan,
a full queue or a failed attempt had no such record. A partition with a pending document also counted as not current, so its predecessor was dropped.

**Fix.**

- A partial generation carries the set of all its unindexed documents. A search checks its own key range against the set, at each version. Recording keys in more cases was
  rejected: it needs memory for every key of a rebuild, so it would keep a limit.
- A partition is current if it lacks only documents of the tenants' queues. After a scan it may lack only failed ones, since a predecessor may have the others.
- Recovered and failed bodies use the tenants' queues, of which each has its own share of memory. A tenant that occupies a shared worker for 1 s moves there too.
- A long text needs the index directory only if it spills. On Linux the child starts from `/proc/self/exe`.

**Cost.** While a partition has unindexed bodies, a text search passes over the keys of its scope a few more times; this was not measured. One tenant's documents are rebuilt with its
extraction slots, which on large machines are fewer than the bulk workers. A scope that always holds a pending document can be refused until its import ends, and after a split it has no older answer.

**Tests.** `TestFailingBodyDelaysOnlyTheScopesThatHoldIt`, `TestFullQueueOfOneTenantDelaysNoOther`, `TestDrainWithAPendingDocumentKeepsAnswering`, `TestSlowTenantLeavesTheSharedQueue` and
`TestLongTextIsIndexedWithoutAWritableDirectory` failed before. See also `TestProbeMatchesAScanOfEachVersion` and `TestChildStartsAfterItsPathIsRemoved`.

The reproduction scripts `split-during-import-refuses-other-tenants`, `small-document-import-stalls-other-tenants`, `unwritable-index-stalls-on-large-text`, `removed-executable-stalls-text-index`,
`moved-documents-delay-old-scope` and `unreadable-body-stops-text-search` pass. The drain of the first one's `--drain` variant is now refused on three nodes, since it would lower the fault tolerance. A copy with four nodes
drained, and no search was refused.

## A fifth importing tenant did not advance

A tenant that keeps adding documents becomes searchable at a checkpoint that its queue retains. Each may grow to a copy of the partition's keys, so a large partition kept four, and further tenants got none.
By reading, a checkpoint was also discarded if it took over two minutes and any body of the partition had been removed meanwhile.

**Fix.** Beyond the four, a queue retains only its tenant's keys, which total at most one more copy. Top-level keys and the shared queues of over 256 tenants get one further whole checkpoint.
Removed documents count as pending in such a generation, so they exclude only the scopes that had them.

**Cost.** Up to two more copies of the keys, if all of them are rewritten during a backlog. Such a generation answers only inside its tenant's prefix.

**Tests.** `TestTenantBeyondTheCheckpointLimitAdvances`, `TestTopLevelKeysBeyondTheCheckpointLimitAdvance` and `TestTenantReachesACheckpointThatIsOlderThanASweep`.
