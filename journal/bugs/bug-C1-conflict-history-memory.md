# C1: one commit of deep keys exhausted every voter

A model-made test of the commit path found it. A 1 KB request copied 100,000 nested keys to a prefix of 970 bytes. All voters ran out of
memory, and again at each restart, since they replay the record. A later model-made test found that a copy to a prefix of depth 500 delayed
all commits by 6 s.

## Causes

- The folder table stored the whole path of up to 16 folders for each key: 16,881 bytes a key in the new test.
- Only a count of 16 million keys bounded the window, whatever their length and the voter's memory.
- The gateway did not count destination keys ([C2](bug-C2-commit-expansion.md)).
- A summary for `recency` sorted one hash for each ancestor of each written folder, and replies waited for it.

## Fix

- A generation's folders and chunks get 128 bytes for each key. While they exceed that, keys go to a radix tree, which stores a shared
  prefix once. Answers stay exact, so an old log replays to the same decisions.
- While its history exceeds a sixth of its memory, the leader logs `RaiseConflictFloor` before its next batch. Generations are at most a
  quarter of that budget, so that a raise frees memory. Deferred records are bounded by bytes too.
- An entry with over 2 MiB of spans is not summarized ([C3](bug-C3-backlog-memory.md)), and a summary skips shared ancestors.

Weighting keys in the replicated key count was rejected: that state does not know the voters' memory, and a limit that is safe for 1 GiB
would shorten the window of every cluster. Refusing commits above the budget was rejected because one tenant could then stop all others.

## Tests

`TestSharedPrefixesTakeNoMemoryForEachKey`, `TestRecordOfDeepKeysIsAppliedWithinTheBudget` and
`TestLeaderKeepsTheHistoryOfAllVotersWithinItsBudget` fail with the fix disabled. `TestHistoryMatchesBruteForce` now also draws the new limits.

The reproduction script `conflict-history-memory` passes; it accepts a refusal of the copy. So a variant let commit 9ae7499 write the record
and die, and then started the new build twice on the same data. The copy was committed and readable, and dedicated voters peaked at 100 MiB.
With all roles on three nodes the peak was 666 MiB. In `core-1-deep-keys-stall-all-commits` the slowest of 3,097 probes took 0.21 s.

## Cost

The log has a new command, which earlier releases do not know. Under a sustained load of long keys the conflict window of all tenants is
shorter than 30 s. Keys in the radix tree take more cache misses; that was not measured. A follower with much less memory than the leader
is not protected.
