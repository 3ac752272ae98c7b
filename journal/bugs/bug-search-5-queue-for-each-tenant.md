# A rebuild with 400,000 top-level prefixes exhausted memory

**Found by** a model-made test of the search fixes. After an upgrade, a node with one image under each prefix died within a minute of each start.

**Cause.** Recovered bodies had moved to the tenants' queues. Each queue had a goroutine, which no budget counted, and built its own segments.
Each small binary body also went to the extraction process.

**Fix.** A partition has at most 256 queues of single tenants, and 16 that further tenants share by a hash. A shared queue puts many tenants into one segment.
The builder recognizes small binary bodies itself. A worker pool that visits every tenant in turn was rejected: a new tenant would wait for all others.

**Cost.** While 256 tenants have a backlog, a further one waits behind the earlier documents of its shared queue.

**Tests.** `TestQueueCountIsIndependentOfTenantCount` and `TestDocumentsInOverflowQueuesAreIndexed`. The reproduction script `search-5-upgrade-exhausts-memory` passes.
In one run of a copy, the rebuild took 4 s and the node's peak RSS was 391 MiB.
