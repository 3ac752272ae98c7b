# A test demanded no abort on cold connections

**Found by** model-made repetition: `TestWritersFromOtherGatewaysAbortNoTransaction` failed in 6 of 43 runs of its package.

**Cause.** The test. A writer waits for a turn's holder for three batch durations. A holder that must first dial takes two more round trips for each
connection, outlasts that wait, and aborts once. Turns are advisory, so nothing promises otherwise.

**Fix.** The test opens its connections first, as its neighbors do, and keeps its assertion. The warm-up used only the odd source folders, and now uses all.
150 of 150 runs pass.
