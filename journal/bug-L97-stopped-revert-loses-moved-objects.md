# L97: a batched revert without a retention lost moved objects if it stopped

**Found by** a model-made tester. A directory was moved to a name that sorts earlier. The first batches of the revert only deleted it. After an interrupt or a quota's refusal, and once the pin had ended, those objects had no key. Release 0.5.0 does the same.

**Cause.** Batches follow key order, and only [the pass after a quota](bug-W29-batched-revert-at-quota.md) kept the two keys of a move together, in one direction.

**Fix.** Without a retention, a batch that removes a body also reverts one later key that needs this body, and so on for the bodies which that replaces. So every object that existed both before the revert and at its version
has a key after each batch. If such a chain exceeds eight scans or one commit, the batch is refused with `too_large`. The cursor is unchanged.

**Rejected.** Writing all keys before any delete: it doubles the usage, and loses the objects of two swapped directories.

**Cost.** One query for each batch. Without a retention, a batch that removes bodies has about 2,000 writes, and lists the rest of the prefix until it has found them. If they did not exist at the version, the time grows
with the square of the keys: on one busy node, the revert of 200,000 overwritten objects took 6.6 s instead of 0.9 (one run each).
A retention avoids that, also one that is set just before the revert.

**Test.** `TestStoppedRevertWithoutARetentionLosesNoMovedObject`. The tester's script passes with an interrupt and with a quota (one run each).
