# A backfill waited for a version that its source could not reach

A model-made tester suspected this from the code, and the simulator reproduced it. It was not seen on real processes. A replica had two gaps in its journal, and the only source of the earlier
one was behind the feed. Watches of that range were unavailable, and the source could not reset itself, until the journal retention had passed.

**Cause.** One copy covered all ranges of a source, through the end of the latest gap. The source never reached that version, so the whole copy was discarded.

**Fix.** The gaps that end at or below the source's applied version are copied separately. The cost is sometimes one more backfill. `TestSourceBehindTheFeedFillsTheGapsThatItReaches` fails without it.
