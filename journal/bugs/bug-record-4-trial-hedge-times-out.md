# A trial hedge timed out on a faster link

**Found by** a model-made test of [the trial hedges](bug-transfers-1-no-hedge-at-one-slow-node.md), as a regression against 0.3.0. It limited the link to one
of three nodes to 0.9 Mbit/s, and the other two to 6.4 Mbit/s. The longest get of 4 MiB took 28 to 40 s, and 8.4 s with the client of 0.3.0.

**Cause.** Only a completed trial counted as a win. Its timeout was 0.6 to 5 s, and 4 MiB take 5.2 s at 6.4 Mbit/s, so every trial was canceled.

**Fix.** A connection counts its payload bytes, and the server's progress reports carry those of requests. A trial continues for as long as it transfers over twice the
bytes of the first attempt in each timeout period. Such a trial causes no cooldown. A longer timeout was rejected, because it takes more of a link that all nodes share.

**Cost.** A progress report has a payload of a few bytes, which older clients ignore.

**Tests.** `TestGetFailsOverToAFasterLimitedLink` and `TestPutFailsOverToAFasterLimitedLink`. The reproduction script `record-4-trial-never-wins-on-limited-link` passes, with a longest get of 9.4 s.
