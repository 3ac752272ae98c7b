# SEC33: a confirmed erasure left the names of erased S3 versions

**Found by** a model-made tester of [`purge --wait`](../verified-erasure.md), on three real processes with short windows. It deleted 21 S3 versions by their ids, and purged their directory.
After "erased on every node", the manifest of each node's shard store still had their keys. Five other runs, without such deletes, left no name or body.

**Cause.** Each checkpoint has the pending erasures of single versions, with their keys. An erasure stays pending for one sweep more than the purge needs, so the last rewrite could precede its end.
The test then showed a second cause: once the last retention had gone, no further sweep finished, and the erasures stayed for good.

**Fix.** A replica releases a purge only when no earlier erasure is pending, and sweeps continue while there is one.

**Cost.** After such deletes in any bucket, the confirmation can take one more sweep, which is a few minutes.

**Not checked.** A replica that tracks no range releases at once, as before.

**Test.** `TestWaitForErasureCoversTheNamesOfErasedVersions`, with a planted defect.
