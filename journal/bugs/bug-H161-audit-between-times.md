# H161: `audit` refused two ordered times

**Found by** a model-made tester. For a prefix without a write since `--from`, while other keys were written, 21 of 100 calls failed with "through is below after". Release 0.5.0 does the same.

**Cause.** Without a later write under the prefix, a time resolves to the latest version that the answering node knows. The second call could reach a node that knew an earlier one.

**Fix.** If a bound is a time, `audit` replaces its version by that of the other bound, which selects no write. Two versions, or two times, in the wrong order are passed on as before. No cost.

**A regression.** The first fix always raised the upper bound. A model-made tester found that this hid the refusal of a stated version that a recovery had kept, so `audit` listed none of three writes.

**Tests.** `TestAuditFromATimeAfterTheLastWriteOfThePrefixIsEmpty` fails without the fix, and `TestAuditSendsAStatedVersionBelowTheResolvedTime` with its first form.
