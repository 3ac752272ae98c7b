# A node without a leader took up to 14 s to refuse

A model-made script cut a follower off from the leader alone, and an HTTP put was refused after 12 s. A test of every interface, at six ages of four
partitions, then showed five causes.

| Cause | Fix |
|---|---|
| An outage counted as lasting only after 8 s | 4 s, the length of two calls to the leader |
| Only stopped log time showed it. A follower learns log time from the other follower too | 4 s of timeouts count as well |
| HTTP writes retried for 10 s whatever the error, and an unknown outcome was never marked as lasting | They stop at a lasting error, unless a transfer has begun |
| Writes of one key were refused one after another, 0.5 s each | The holder's lasting error goes to its queue |
| A part of an upload waited for up to 6 s for its blob group | It shares the quorum probe of the watches |

**Rejected.** Shortening the calls after 4 s of timeouts: over a link with a longer round trip, no call would succeed again. Relaying proposals through
another voter: the follower's replica would need a relayed log too, and Go clients already use the other nodes.

**Cost.** With the default timeout, a Go call no longer outlasted an outage of 4 to 8 s; [that was undone](../failure-scenarios.md#outages-of-4-to-10-s).

**Test.** `TestNodeWithoutALeaderRefusesEveryInterfaceInTime`.

## A retry just before the fourth second

The test later failed with refusals after 5.28 s. Bisection named the purge check of watches, which changes no timeout. A trace of the follower's calls showed the cause:
calls that ended 3.95 s into the outage were not yet lasting, and their retries took the full 2 s, because only stopped log time shortened a call. The test had passed by the phase of its calls.

The timeouts of calls now shorten a call too, so that it ends at 4 s or after 400 ms. That holds only until the sixth second, when every refusal is final anyway.
Later calls have 2 s again, so the objection about slow links does not apply. The test passed 20 of 20 runs; `TestCallTimeoutEndsWhenTheOutageBecomesLasting` has the bounds.
