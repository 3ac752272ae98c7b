# W74: a transfer left a new nested retention with a horizon before its rows

**Found by** a model-made tester, by reading. A unit test reproduces the wrong horizon; it was not shown on a cluster.

**Cause.** A replica detects erased rows only by the version of a rule's horizon, which each sweep raises. A transfer passes on the source's horizons, by prefix. If a nested retention is set after the source's
last page and before the receiver takes it, the new rule inherits the receiver's own, lower horizon, and the source has none for it. A read at an expired version could then miss the erased rows, and not be refused.

**Fix.** A rule of the range that the source lacks, or has removed, gets the lowest horizon of the source's enclosing rules. Every erasure under it has raised all of those.

The same tester noted that those horizons travel in one message: see [H96](bug-C22-unbounded-versioning-rules.md).

**Test.** `TestTransferRaisesTheHorizonOfARuleThatItsSourceLacks`.
