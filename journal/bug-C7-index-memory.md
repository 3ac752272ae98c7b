# Extraction, index recovery and text queries are outside the memory budget

**Found by** a model-made reading of the code. **Partly fixed.**

The extraction process used 700 to 830 MiB for one mail of 55 MiB with seven levels of nesting, whatever `--memory-mib` says. It now has the highest `oom_score_adj`, so Linux prefers it to the node.
The node starts another, and only the scopes with that document wait. No real out-of-memory kill was tested, and a cgroup that kills its whole group still ends the node.

Mail is [no longer copied at each level](bug-search-2-3-mail-text.md), unless the enclosed messages have a transfer encoding. The expected failure uses such a mail now.

**Open.** A limit that follows the node's memory was rejected, since nodes would give one document different statuses. Also unchanged: a scan spools up to 524,288 changes, or one for each key,
whatever their length; loading reads a whole bindings file; and a text query needs memory in proportion to its scope. To avoid these, leave 1 GiB beside `--memory-mib` for each extraction slot, and lower `--max-index-partition-objects`.

**Tests.** `TestChildHasTheHighestOOMScore`, and the expected failure `TestKnownIssueExtractionExceedsTheSmallestNode`.
