# A panic in an index builder ended the node

**Found by** a model-made reading of the code, after the same fix for searches. No input is known that causes one. An injected panic ended the process with its voter and replica, and the same input would reach the standby next.

**Fix.** Every goroutine of a partition recovers. The partition publishes nothing further, deletes its files, shows `failed` and a problem in `cluster status`, and after 20 s is built from the store.
It loads no copy, which could hold the cause.

A bare `recover` was not enough. The other partitions take each lineage's mutex to measure the node's memory, and share slots and segment writers.
Critical sections that call other code now unlock by `defer`, the slots are released, and the writer of a failed batch is not reused, since it would add its documents to another partition's segment.

**What remains.** A panic in the host's own loop, in a standby or in a peer call still ends the node. A deterministic panic repeats every 20 s, and the partition does not move.

**Test.** `TestPanicOfABuilderEndsOnlyItsPartition`, which ended the test process before.
