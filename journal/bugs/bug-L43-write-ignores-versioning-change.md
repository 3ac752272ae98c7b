# L43: a write inside a bucket ignored a change of its versioning

**Found by** a model-made tester. Puts by a token for `acme/team/` committed after a suspension, returned numeric ids, and were erased by the next put.

**Cause.** Such a token cannot read the bucket's record, so the gateway read the settings outside the transaction, and nothing made the commit conflict with their change.

**Fix.** Every transaction of such a request sets `depends_on_versioning`. The node adds a read of the bucket's versioning rule, which each change writes, and takes the
bucket from the token's prefix. The gateway also reads the settings again if the bucket was absent when the request began.

**Rejected.** Letting the token name that key as a read: a node of 0.5.0 would refuse every such write during an upgrade, whereas it ignores the field. Adding the read to
all commits of such tokens would abort native transactions without a cause.

**Cost.** One more read key in those commits. The bug lasts until the nodes and the S3 gateways are upgraded.

**Tests.** `TestConcurrentVersionRequestsLoseAndInventNoVersion`, which still failed with all other fixes. The reproduction script `suspension-loses-acknowledged-version`
passes.
