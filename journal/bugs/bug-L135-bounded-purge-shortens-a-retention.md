# L135: the purge of an unused prefix cut a long retention to an enclosing short one

**Found by** a model-made tester. `acme/` had 10 s and `acme/legal/` 30 days. After `purge acme/legal/unused/`, which had no write, earlier listings of `acme/legal/` were refused, and the next sweeps erased its history.
[H22's fix](bug-H22-purge-of-unused-prefix.md) caused it; no release has it.

**Cause.** The purge's bound took both its version and its time from the retention with the lowest version. A nested retention inherits that version, so the short one won the tie, with a recent time.
A sweep then merged the purge into the long retention, since it took an equal version for an equal horizon.

**Fix.** The bound has the lowest version and the lowest time of all covering retentions. A sweep merges no purge into an enclosing retention with an earlier time. No cost.

**Tests.** `TestPurgeOfAnUnwrittenPrefixLeavesTheHistoryOfALongerNestedRetention` and `TestMergeOfAPurgeRaisesTheTimeOfNoEnclosingRetention` fail without the fix.
The tester's script passes with its 8 minutes of sweeps (one run).
