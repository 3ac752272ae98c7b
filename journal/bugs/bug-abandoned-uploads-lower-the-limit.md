# One tenant's abandoned HTTP writes lowered the limit of all

A model-made test on three processes found it before the release. A write whose caller had left counted as lost to the load, from its admission on.
That time includes the waits for its body and for other writers of its key. So 100 connections that sent three bytes and closed after 0.5 s held a gateway's limit at 32.
Another tenant's bursts of 500 puts then had medians of 0.84 to 1.02 s instead of 0.16, and in one run 30 puts got 429. Writers that gave up on one busy key did the same.

The first fix counted only the time of the write's reads and commits. It passed its test in simulated time, and failed on real processes.
A few of the finished reads exceeded the target, and an early departure gives no sample, so those few were the majority.

The second counted only a read or a commit that was itself late and cut short. The limit stayed at 2,560, but the goodput of HTTP callers that retry did not return after a pause.
The unchanged build failed that run too, on a machine with a load average of 170, so the cause is open. That fix changed the samples of a real overload, and was dropped.

Now a write that has waited over 10 ms for its body or its key gives no such sample, and all others count as before.
The limit stayed above 1,700 in both cases and beside a full quota, and above 900 beside slow holders of turns.
Three bursts beside the abandoned uploads had medians of 815, 294 and 127 ms, and with 0.6.0 of 707, 283 and 186.
Beside the busy key they had 657 and 1,050 ms, and with 0.6.0 613 and 1,011. In both, over 400 puts waited in the queue `scheduler`, which delays a tenant whose load has grown.

The limit is still shared, so a tenant with most of a gateway's commits can lower it while these wait for a failed shard. That was not run.

Test: `TestAbandonedUploadsDoNotLowerTheLimitOfAnotherTenant`, in which the puts take five times as long without the fix.
