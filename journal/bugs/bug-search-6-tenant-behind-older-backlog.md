# A tenant with pending documents did not advance behind an older backlog

**Found by** a model-made test of the search fixes. A search at a version whose bodies in the scope were all indexed got `index_unavailable`.

**Cause.** Only the newest and the settled checkpoint were published again, and both bound the tenant's later documents.

**Fix.** Each queue retains a checkpoint, publishes it when its own documents of that checkpoint are done, and then retains the newest one.
The catalog keeps that generation until the queue's next one, within its memory bound. A new queue holds the generation before its first document.
A lease of a minute came first, and ended before long backlogs did. A checkpoint for every tenant was rejected, since each may grow to a full copy of the bindings.

**Cost.** A partition retains four more sets of bindings during backlogs, or as many as fit in 1/32 of the memory.

A partition that had reached that number at first gave further tenants no checkpoint, so a scope that always had a pending document did not advance. That is [since fixed](bug-H12-one-body-stops-a-partition.md).

**Tests.** `TestTenantAdvancesBehindAnOlderBacklog`, `TestTenantCheckpointLastsAsLongAsItsBacklog` and `TestVersionBeforeTheFirstPendingBodyOfATenantStaysSearchable` failed before.
The reproduction script `search-6-backlog-delays-other-tenant` passes.
