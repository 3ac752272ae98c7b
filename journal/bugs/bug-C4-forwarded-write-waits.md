# Commits that waited at a folder's home were charged to no budget there

**Found by** a model-made reading of the code, after the same mistake in forwarded calls of `TakeTurn`.

**Cause.** Each commit that a turn blocks has its own long poll at the home, which therefore held the sum of all gateways' budgets.

**Fix.** Those waits share `turn_call_bytes` with `TakeTurn`. A commit that does not fit proceeds at once. The long polls of prefix locks needed no change: only an accepted lock waits, and each principal has a limit.

**Cost.** Such a commit can abort the holder of the turn.

**Test.** `TestWritersBeyondTheMemoryOfTheHomeDoNotWaitForATurn` failed before, and H37 has replaced it. The memory was not measured on real processes.
