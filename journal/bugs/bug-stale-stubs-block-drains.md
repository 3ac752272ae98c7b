# Stubs on an old image blocked drains and decodings

A node returned on an old image with the stubs of chunks that had since been collected. Their fragments were gone, so no audit of those groups
could finish. On twelve real processes a drain that otherwise takes 4 s had not ended after 40 s, while the status was healthy and named no cause.
In another run the holders audited sooner, and the status showed `tolerated_failures` 0 for over 90 s. `--no-coding` did not finish either. No byte was lost.

Only a sweep removes such a stub, and without other garbage the next collection is due after 6 hours.

| Option | Verdict |
|---|---|
| Drop a stub that has no source | Rejected: a missing fragment is no evidence of garbage |
| Collect after every start of a node | Rejected: each restart would scan all descriptors, also without coding |
| **A stub without a source requests a collection** | Chosen. It only schedules, and only if every node has answered |

A chunk that really has fewer than six fragments now repeats the collections, at the usual pause between cycles.

`TestOldImageWithStubsOfCollectedChunksDelaysNoChange` failed both cases after 3 simulated minutes, and now passes.
