# CI13: the fault tests hung on a mutex

**Found by** CI on 5cc062e8, where `faulttest` reached its timeout of 30 minutes. The log had only the end of the goroutine dump. The run had used no more processor time than a passing one, so nothing was spinning.
Of six further runs of the package, one hung in `TestRandomImagesAcrossMembershipChanges`, at the mutex below.

**Cause.** A `synctest` bubble advances its clock only while every goroutine waits for a channel, a timer or the like. One that waits for a `sync.Mutex` stops it. Parallel backfills share a mutex, and its holder closed an expired backfill,
whose sync takes simulated time. If a second copy ended meanwhile, neither could continue. On real processes the second only waits.

**Fix.** The gap filler uses the package's channel lock. A node's stop, which waited for its HTTP requests through a `sync.RWMutex`, now waits through a `lifetime.Group`.

**The search for others.** A hang needs contention, but its precondition does not. A build overlay made `sync.Mutex` and `sync.RWMutex` record their holder in the runtime's `g`, and made `gopark` print a stack
if the bubble's clock had advanced while a holder was parked. The first run of `faulttest` named this mutex. After the fix, the 56 packages with bubbles showed no lock of this project that a second goroutine waits for:
`resumeVoters` only calls `TryLock`, a test cluster halts a node from one goroutine, and the backup's `referenceMutex` was held across a test's delay only without a follower. The other reports were in `net/http`, `crypto/tls`, pipes and Pebble.
Repeat this after a hang; it takes one run of the tests. It sees only the paths that the run takes.

**Test.** `TestParallelBackfillsExpireDuringSlowSyncs` hangs at that mutex without the fix. The change of the node's stop has no test of its own, since no run hung there.
