# H42: a Python or TypeScript transaction with a slow upload never committed

Found by a model-made tester. A function read a key and put 132 MiB at 2 MB/s. After 72 s it failed with `snapshot_too_old`, and so did each repetition.

**Cause.** The upload follows the function, so it outlasts the first snapshot. A second attempt would reuse the body, but the upload had also used up `retry_timeout`.

**Fix.** The timeout starts when the first attempt ends, as in Go. Excluding all upload time was rejected: a function that makes a new body each time would retry for hours.
Between parts, the clients now renew the leases of the call's earlier bodies, which the tester saw by reading could expire.

**Cost.** A call may last one attempt longer. Each large body but the last takes one more request.

**Test.** The conformance case `SlowFirstAttempt`, which failed in both languages. It runs the renewal, but no test lets a lease expire. The tester's script committed in both languages after 73 s.
