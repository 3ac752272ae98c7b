# The new commit path on 59 machines

**Question.** On one machine, 96 storage nodes saturate the 32 cores near 8,000/s ([figures](scaling-on-one-machine.md)), so that machine cannot say what limits
a real cluster. On 11 machines with 8 cores and 48 with 2: which role saturates first, at what rate, and which waits make up the p99 below that rate?
The simulation predicts a p50 of 18 ms and a p99 of 35 to 42 ms, but charges nothing for CPU or packets.
