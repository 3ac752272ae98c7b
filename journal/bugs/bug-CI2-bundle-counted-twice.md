# A test counted a resent feed page as a second delivery

**Found by** model-made repetition: `TestReplicasGetBundlesWithTheFeed` failed 24 of 372 runs, and 5 of 60 here, with 4 deliveries instead of 3.

**Cause.** The test. A waiting read cancels an idle poll, and a page that was already in flight is sent again. That is by design.

**A second flaw** appeared when the test was repeated within one cluster: two batches of three go to a blob group on the storage nodes, which then
get the bundle from the gateway. The test passed only because its 121st commit happened to use the third group. **Wrong guesses:** that the relay's
connections had gone idle, and that the group belongs to the gateway.

**Fix.** The test takes ten commits whose batch is stored elsewhere. Each must reach exactly the three replicas from voters, and at least three must
be delivered exactly three times, so a systematic duplicate still fails. A direct push would leave no such commit, which fails too. The warm-up no longer demands one attempt
on connections that it exists to open. 50 of 50 runs pass.
