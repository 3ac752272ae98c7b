# A voter in a later term counted as ahead of a log that had its entries

Known from a model's reading of the code. Nobody has seen it on a cluster. A restarted voter reports its applied state with its current term, which a campaign or a fence may have raised above the term of every entry.
If the newest log ended in another term than its own, and no other node covered that version, the voter counted as ahead. `cluster resume` and `cluster recover` were then both refused, and advised a restore.

**Cause.** A voter does not know the term in which an entry was committed, and that term was the only link between two logs with different last terms.

**Fix.** Each voter reports where its last 16 terms begin. Two logs with one term at the applied index are equal up to there, so the newest log produces that state.

**Rejected.** Reporting the term of the applied entry instead: a later leader may have committed it, and a log of a term in between can lack it.

**Cost.** None. A voter of 0.5.0 reports no terms, and is judged as before.

**Test.** `TestVoterInALaterTermIsAheadOnlyIfTheNewestLogLacksItsEntries` checks the plan, not a cluster, and fails without the fix.
The other half of KH22, a power cut just after a join, had [already been fixed](bug-H2-intact-data-without-a-leader.md#a-power-cut-just-after-a-join), and its test passes.
