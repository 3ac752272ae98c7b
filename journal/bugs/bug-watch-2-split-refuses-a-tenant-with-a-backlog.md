# A split refuses the text searches of a tenant with a backlog

**Found by** a model-made test of recent index fixes. A partition split while a tenant overwrote PDF files faster than they were extracted. The tenant's searches, which had
older answers until then, got `index_unavailable`: for 55 s in one run of the reproduction script `check_switches.py split`, and for 2 s in another.

**Cause**, by the code. The predecessor is dropped after a [warm-up](bug-H12-drain-to-a-cold-extractor.md) of at most 15 s, and with it the superseded generation that answered for the tenant.
The successor has none until it has extracted all documents of one checkpoint. A move uses the same handover, and was not run.

**Rejected.** Keeping the predecessor until every queue has published would make a drain, and any further split of that partition, wait for a whole import
that both builders extract. That was tried by removing the limit of 15 s, and the test below then passes. It was reverted: by the code, such a handover never ends while documents arrive
faster than they are extracted, and a partition that cannot split grows until it is evicted for all of its tenants.

**Fix.** After its final persist, the predecessor writes the generation that answers for each tenant with a queue: that tenant's bindings, the names of the segment files that it shares
with the manifest, and one segment of its other documents. The handover's reply lists them, so no stored format changes. The successor serves them until it has a newer answer, and passes them on if it moves too.

**Cost.** The answer may go back by the few seconds for which the predecessor advanced after writing. A restart or a failover still refuses such a tenant until its queue is extracted.

**Tests.** `TestSplitDuringOverwritesKeepsAnsweringTextSearches` failed before. See also `TestMovesDuringAnImportKeepTheOlderAnswer`.
