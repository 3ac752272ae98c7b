# A test of the S3 buffers depended on the machine's speed

**Found by** one run under the race detector at a load of over 100 on 32 cores: `TestTransfersShareTheMinimumBuffers` got `SlowDown` and took 30 s instead of 5.

**Cause,** by reading: its ten transfers take turns at the buffers, and the queue refuses a request once another has waited for 15 s of real time.

**Fix.** The test sets that timeout to 3 minutes. A leaked buffer still fails it. The default is unchanged.
