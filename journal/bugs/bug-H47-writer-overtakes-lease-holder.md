# H47: a small write overtook the large record of a lease holder

A model-made tester renamed a folder of 45,000 keys beside 60 puts a second, and 27 to 60% of the moves with an id aborted. The same cause failed
`TestLargeCopyCommitsBesideWritersOfItsDestination` under the race detector on an idle machine: none of about 150 attempts committed, in each of its three cases.

**Cause.** The leader ends a lease when it admits the holder's record, so that the next writer can follow it directly. It then merges, compresses and appends
the entry outside the mutex, and entries do so concurrently. The writer that had waited was granted at once, and its small entry got the lower log index.
Load hid the race, since it delayed that writer more than the compression took.

**Fix.** An entry that ends a lease gets its log index before any entry that is admitted later (`appendOrder`). The later ones still compress in parallel.

**Rejected.** Delaying only the granted waiters, since a new write takes the same path. Keeping the lease until the append, which would block the records behind
the holder in its own entry.

**Cost.** Other entries wait while a holder's entry is compressed. They would wait for its application anyway. Without leases, an entry allocates 16 more bytes. No format changes.

**Tests.** `TestWriterDoesNotOvertakeTheSlowEntryOfALeaseHolder` fails without the fix. The unchanged CLI test passed 10 of 10 runs under the race detector, in under 2 s each.
The tester's script `recursive-move-with-id-conflicts` had 5 of 30 aborts before and 0 of 30 after, in one run each.
