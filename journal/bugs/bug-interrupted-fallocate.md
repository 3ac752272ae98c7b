# An interrupted fallocate counted as a failure

**Found by** a model-made review. It was not reproduced on a real file system here.

**Cause.** Package `os` repeats a system call after EINTR, but Pebble's `Preallocate` and `unix.Fallocate` do not, and the Go runtime sends signals to preempt goroutines.
The node then ran without its ballast, since it asks only once. The extractor's reservation of a spill file had the same fault.

**Fix.** Both use `disk.RetryInterrupted`. **Test.** `TestInterruptedAllocationOfTheBallastIsRepeated`; the extractor's call has none.
