# One tenant's audit reads, erasures or slow parts excluded the others

Model-made testers found three cases.

**Audit reads deposed the leader.** 4,000 `ListWrites` scanned at once and starved Raft. The pages and scan slots of [C11](bug-C11-calls-outside-admission.md) bound them.
The reproduction script `audit-reads-stall-other-tenants` passes: the leader stays, and the others' slowest call takes 178 ms.

**Concurrent erasures passed one check against the same total,** and overran it, which left every tenant a share of 0. Commits with erasures now wait in a queue whose cost grows with the
number of nodes. The overrun is about 16 MiB, or one large commit for each gateway. Every tenant also keeps 64 KiB until the total is twice the limit.
An unconditional minimum was rejected, since a token without a prefix can name any number of tenants. Large erasing commits of one prefix now run one at a time on a gateway.
`TestConcurrentErasuresStayNearTheirLimit` and `TestOverrunOfOneTenantLeavesAShareForOthers` show it, and `concurrent-erasures-exclude-other-tenants` passes.

**Slow parts held all the memory for transfers,** because `POST /v1/uploads/parts` reserved a whole part before it read. A first fix gave parts 70% of that memory. Downloads and puts then
continued, but 17 slow parts for each GiB still excluded the parts of other tokens. A buffer that only grows was rejected, since parts that grow together deadlock.

A part now takes the path of `POST /v1/uploads`: its buffer grows with the received bytes, and is stored as a chunk when memory is short. The gateway joins those chunks into one part token.
Spooling to disk was rejected: it needs a budget of its own, and fails on a full disk.

The cost: under memory pressure, an object has smaller chunks, and a part token grows by about 25 characters for each, at most 128. The token counts the extra chunks of its upload.
After 7,000, parts are reserved whole again, which bounds the descriptor. A node of 0.5.0 accepts joined tokens, since it copies their chunks unparsed; that is from reading.

`TestSlowPartsLeaveMemoryForOtherTransfers`, `TestSlowPartsExcludeNoOtherPart` and `TestSlowPartsBeyondTheMemoryOfANodeFormTheirBodies` show it.
`slow-upload-parts-exclude-other-tenants` passes, and none of its 30 slow parts is refused; the first fix refused 13.
