# A new base latency repeated the collapse that had preceded it

**Symptom.** `TestGoodputSurvivesCallersThatTimeOutAndRetry` of the S3 gateway failed in CI with 21 of 50 puts/s. Of 16 further runs three failed, and the goodput ranged from 19 to 48/s.

**Cause**, from a trace of the client's limit. The link was so slow that the least limit still exceeded the target. The controller then took that latency as its base, and restored the initial limit.
That admitted all 400 callers, whose work was lost again for 10 s. The base was also too high, up to 1.4 s instead of 0.4 s: it was measured 1 s after the last loss, behind abandoned commits that took 2 s.

**Fix.** Within 30 s of a round that lost most of its work, a new base leaves the limit to grow by rounds. The wait for abandoned work grows by twice the measured latency.
The test is unchanged, and 60 runs of 60 then reached 47.1 to 47.7/s. The two changes were not measured apart, and [the runs on 300 nodes](../full-size-outages.md) preceded them.

**Lesson.** The test passed 10 runs of 10 when it was written, at 36 to 48/s. That spread was the defect.
