# Prefix locks had no total limit, and waits for turns had no principal

**Found by** a model-made [audit](../allocation-audit.md) and a reading of the code. Both showed in tests; neither was tried on real processes.

| Cause | Effect | Fix |
|---|---|---|
| Locks and barriers had only a limit of 2,048 prefixes for each principal | 40 principals held 82 MB, as they would on every node | They share 32 MiB by the rules of the admission queues. A lock's membership in a barrier is charged too |
| A lock kept a slice of its request, after duplicates and the excess were cut off | It could retain far more than its counted prefixes | The table copies the prefixes |
| Forwarded calls of `TakeTurn` and `BeginWrites` charged `turn_call_bytes` to the empty principal | Beside one principal's waiters on 40 top-level folders, another got no turn | Both messages carry the principal |

A limit relative to the node's memory was rejected: a lock works only if every node accepts it.

**Cost.** A transaction whose lock does not fit runs without one. The peer messages gain one field each.

**Tests.** `TestLocksAndBarriersOfAllPrincipalsShareOneMemoryLimit`, `TestLockDoesNotRetainTheSliceOfItsRequest` and `TestTurnCallsOfOnePrincipalLeaveRoomForAnother` failed before.
