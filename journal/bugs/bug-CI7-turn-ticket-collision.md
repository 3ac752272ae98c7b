# CI7: two requests for a turn drew the same random ticket

**Found by** a run of CI, in which `TestFullPartitionRefusesOnlyItsLongQueue` failed once: the queue was one short of full.

**Cause**, by calculation. A ticket has 30 random bits, so two of the test's 4,096 requests are equal in about 0.8% of its runs. The table took the second for a repetition of the first.
Two transactions would then share a turn, which costs a conflict.

**Fix.** A request without a chosen id draws again while its ticket is in use. The test is unchanged.
