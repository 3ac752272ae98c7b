# One `--force` accepted both a lower fault tolerance and lost data

**Found by** a model-made reading of the code. Reproduced in `TestAuditKeepsADeadNodeWithTheOnlyCopy`: the forced removal
of a stopped node with the only copy of a commit succeeded.

**Cause.** One flag skipped every check but the quorum's. An operator who passes it to shrink three nodes to two never sees the refusal about data.

**Fix.** `placement.Overrides` has a field for each consequence, and the API, the Go client and the CLI expose both.

| Flag | Skips |
|---|---|
| `--force` | The checks of the fault tolerance, the node majority and the seeds; a voter's handover |
| `--accept-data-loss` | The checks of only copies, unreadable data and the change journal. Only it marks items as lost |

Neither implies the other: accepting the loss of one dead disk says nothing about f. `--force` kept the harmless meaning,
so an existing script gets a refusal and loses nothing.

**Test.** `TestEachRemovalOverrideAcceptsOneConsequence`.
On real processes, the reproduction script `forced-removal-never-repairs` now meets the refusal. A copy that expects it,
and then passes `--accept-data-loss`, passes.
