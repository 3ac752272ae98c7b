# Pebble continued after a fatal error

**Found by** a model-made reading of the code. Reproduced with EIO on a write-ahead log: `Set` with `Sync` returned nil.
Quire's stores disable that log, so there the same path needs a broken invariant, such as an iterator beyond its bounds.

**Cause.** Pebble assumes that `Logger.Fatalf` never returns. Ours reported the error to the node and returned. The node
stops asynchronously, so until then Pebble's callers got results from a state that it had declared invalid.

| Option | Result |
|---|---|
| Block the goroutine, or `runtime.Goexit` | Pebble may hold its mutex, so `Close`, and with it the node's stop, could block |
| Panic | `net/http` recovers a handler's panic, and the process continues |
| Fence the files, log the cause, exit with 1 | Chosen. It is a crash, which the node must survive anyway |

Failed writes of the manifest never reach `Fatalf`, and still stop the node in order.

**Test.** `TestFailedPebbleCommitExitsTheProcess`, in a child process.
