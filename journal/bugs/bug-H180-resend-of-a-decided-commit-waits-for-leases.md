# H180: the resend of a decided commit waited for the leases of others

**Found by** a model-made tester's run of the README's test command, in which `TestMoveOfTheirParentCommitsBesideDisjointLocks` timed out. Repeated alone, it failed in 22 of about 3,170 runs.

**Cause.** A trace of the queue showed two mistakes.

- The leader keeps a record out of the log while a lease protects its keys, without knowing whether its id is decided. One of two hedged calls returned "still waiting" at the instant at which the other committed.
  The client canceled the second, and its resend queued behind the next lock of 6 s. Twice in a row exceeded the test's 16 s. No answer was wrong.
- A record at the head of the queue kept the ended lease as its blocker, and so waited for the cooldown that is meant for its benefit.

**Fix.** A commit whose wait ends without a grant looks its id up before it asks for a resend. A decided one so waits for one poll of 2 s at most. A waiter yields to a cooldown only if its kind is as long.
The second fix alone left 28 failures in 2,805 runs; with both there was none in 1,440.

A model-made tester found a regression: the lookup discarded the plan of a resent revert, which then reported no changes. A timed-out wait now keeps the plan (`TestRevertThatIsResentDuringALockReportsItsCounts`).
A resent batch of a revert still reports counts of 0, as before. By reading, a resend that finds the leader's queue full makes no lookup.

**Cost.** One lookup for each 2 s that a commit waits for a lease.

**Tests.** `TestResendOfACommittedTransactionIsAnsweredDuringALock` and a case of `TestTranscripts`. Both fail without the fix.
