# Waiting parts of HTTP uploads delayed each other

`TestSlowUploadsDoNotDelayOthers` failed intermittently during other work: 1 of 40 runs, and 1 of 74 on one core. A put of 5 MiB
beside 1,000 slow uploads took 1 to 2 s of simulated time.

A goroutine dump showed 800 parts waiting for memory, each holding the 16 KiB overhead of its call. The likely cause is that the
first waiter, a large part, needed that memory. A part of a plain HTTP upload now holds none while it waits. The unchanged test
then passed 295 of 295 runs on one core.

Reserving the overhead and the part at once, as framed calls do, was tried first. That reservation is larger, and the test failed in every run.

Cost: the overhead of up to three calls for each upload is no longer counted. The transfer's own overhead and its buffers still are.
