# Forwarded turn waiters exceeded the memory of their home

**Found by** a model-made test of recent fixes. One token's `TakeTurn` calls through 18 nodes took two voters to 1.2 GiB with `--memory-mib 1024`, and another tenant's puts failed.

**Cause.** [An earlier fix](bug-H14-turn-waiters-fail-other-tenants.md) made the forwarded call a long poll. Only the forwarding node charged it, so the home held the sum of all nodes' budgets.

**Fix.** The home charges each call 16 KiB of an eighth of its memory, shared between top-level prefixes. It answers the excess at once, and the forwarding node
takes a snapshot without a turn. A smaller turn table was rejected: one hot folder would get only 128 waiters, even those that hold no call.
`BeginWrites` and `AcquireLock` stay uncharged; their callers give up within about a second.

**Test.** `TestForwardedTurnWaitersFitTheMemoryOfTheHome` failed before. With the reproduction script `forwarded-turns-exceed-memory`, the largest node peaked at 218 MiB.

**Cost.** Beyond about 6,500 waiters of one prefix for each GiB, transactions run without a turn, and may conflict more.
