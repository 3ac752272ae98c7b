# A tenant with pending documents did not advance behind an older backlog

**Found by** a model-made test of the search fixes. **Partly fixed.** A search at a version whose bodies in the scope were all indexed got `index_unavailable`.

**Cause.** Only the newest and the settled checkpoint were published again, and both bound the tenant's later documents.

**Fix.** Each queue retains a checkpoint, publishes it when its own documents of that checkpoint are done, and then retains the newest one.
The catalog keeps that generation for a minute, within its memory bound. A checkpoint for every tenant was rejected, since each may grow to a full copy of the bindings.

**Cost.** A partition retains up to four more sets of bindings during backlogs.

**Open.** The refusal remains when four older checkpoints are awaited, for a version between two of the tenant's checkpoints, and once the minute has passed.
It ends with the tenant's own backlog. A narrower scope is answered meanwhile.

**Tests.** `TestTenantAdvancesBehindAnOlderBacklog` failed before. `TestKnownIssueTenantCheckpointExpiresBehindAnOlderBacklog` is an expected failure.
The reproduction script `search-6-backlog-delays-other-tenant` passes.
