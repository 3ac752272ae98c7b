# CI14: a canceled renewal left a lock object in the bucket

**Found by** a full run of CI on 53cda5b9. Under the race detector, `TestUnansweredDeleteIsPendingUntilItsSignatureExpires` found the renewed object of a released lock.

**Cause.** The release canceled a renewal in flight, and then deleted its object. The server executed the PUT after the DELETE. The next writer would wait 15 s for that object to expire; nothing is lost.

**Fix.** The release lets a renewal finish, and cancels it only after the timeout of a cleanup.

**Cost.** Beside a server that does not answer, a command takes up to that timeout longer to exit.

**Test.** `TestReleaseWaitsForARenewalInFlight` fails without the fix. No tester has tried the change.
