# One tenant's audit reads, erasures or slow parts excluded the others

Model-made testers found three cases.

**Audit reads deposed the leader.** 4,000 `ListWrites` scanned at once and starved Raft. The pages and scan slots of [C11](bug-C11-calls-outside-admission.md) bound them.
The reproduction script `audit-reads-stall-other-tenants` passes: the leader stays, and the others' slowest call takes 178 ms.

**Concurrent erasures passed one check against the same total,** and overran it, which left every tenant a share of 0. Commits with erasures now wait in a queue whose cost grows with the
number of nodes. The overrun is about 16 MiB, or one large commit for each gateway. Every tenant also keeps 64 KiB until the total is twice the limit.
An unconditional minimum was rejected, since a token without a prefix can name any number of tenants. Large erasing commits of one prefix now run one at a time on a gateway.
`TestConcurrentErasuresStayNearTheirLimit` and `TestOverrunOfOneTenantLeavesAShareForOthers` show it, and `concurrent-erasures-exclude-other-tenants` passes.

**Slow parts held all the memory for transfers,** because `POST /v1/uploads/parts` reserves a whole part before it reads. Parts now get 70% of it, so downloads and puts continue.
A node of 1 GiB receives 17 parts at once, not 25. `TestSlowPartsLeaveMemoryForOtherTransfers` shows it, and `slow-upload-parts-exclude-other-tenants` passes, with 13 of its 30 slow parts refused.

**Still open:** slow parts of many tokens exclude the parts of another (`TestKnownIssueSlowPartsExcludeOtherParts`). A buffer that grows with the received bytes was rejected:
a part cannot end early, so parts that grow together deadlock. A fix must spool a part to disk, or store it as several chunks.
