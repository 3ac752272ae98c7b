# A move livelocked with recursive deletes of unrelated keys

**Found by** a model-made test of tenants. While root deleted the partial name `tmp-` every 40 ms, a tenant's `mv -r --timeout 5s` of an idle folder still ran after 30 s.

| Cause | Fix |
|---|---|
| A partial name wrote the [tombstone](bug-L13-slow-body-after-a-stall.md) of its whole folder, here the root, on which every guarded write depends | The tombstone includes the name's first character |
| `Transact` took no lock after a conflict on a tombstone, and no lock blocked one | It locks the destination too, and a lock delays each commit with a tombstone above it |
| `--timeout` bounded no retries of `mv`, `cp`, `rm` and `txn` | They pass `LimitRetriesToTimeout` to `Transact` |

An exact tombstone was rejected: a guarded write would read one key for each character of its own. So `acme/arch-` still aborts a move to `acme/archive/`, whose retry then has a lock.

**Tests.** `TestMoveCommitsBesideRecursiveDeletesOfAbsentKeys` failed before, with each of its five prefixes. See also `TestKeyDependsOnExactlyTheTombstonesOfItsPrefixes`
and `TestRecursiveWriteEndsItsRetriesAtTheTimeout`. With the reproduction script `move-livelocks-beside-unrelated-deletes`, the move took 1.5 s on a busy machine.

**Cost.** A guarded write has two read keys for each folder above it, not one. A recursive delete or move waits for the locks below it, even if it removes none of their keys.
