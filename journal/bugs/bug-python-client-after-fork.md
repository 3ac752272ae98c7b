# Forked processes of a Python client read each other's responses

A model-made test created a `Client` and forked two workers, as `multiprocessing` and preloading web servers do. Of 400 reads, 2 to 6 returned
the other worker's body without an error. The constructor leaves an idle connection in the pool, each child inherited that socket,
and HTTP/1.1 matches responses to requests only by order. All state that crosses a fork was then reviewed:

| State | Effect of a fork | Decision |
|---|---|---|
| Connection pool, its locks, TLS context | Swapped responses; a lock held at the fork is never released | One pool per process id. An inherited pool is neither used nor closed |
| `Transaction` | The child's writes and read dependencies were accepted, but absent from the parent's commit | `invalid_argument` in the child |
| `Snapshot` without a version | Each process selected its own version | `invalid_argument` in the child. With a version, it works |
| Unresolved commits | The child also resolves them before its first commit | Kept: they precede the child's writes, and resolution is idempotent |
| Transaction and pin ids | None: `secrets` reads the kernel's generator | Kept |
| Renewals of pins and uploads | None: they run in the calling thread | Kept |
| Addresses, cluster id, lineage | None: they describe the cluster, and have no lock | Kept |

`os.register_at_fork` was rejected, because a server that forks from C need not run its hooks. Closing the constructor's connection
would miss every request before the fork. The cost is one `getpid` per request and per transaction operation.

Three of the four tests in `clients/python/test_fork.py` fail without the fix; the fourth covers the ids.
Go and Node.js do not fork without `exec`.
