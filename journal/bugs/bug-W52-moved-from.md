# W52 and W34: a move lost `moved_from`

Found by two model-made testers. The watch event had no source, and `quire versions` omitted the earlier writes, if the transaction also moved the object away and back (W52)
or replaced its attributes by a copy in place (W34).

**Cause.** The planner recorded an origin only for a source that was not yet written. It cleared the origin when the object returned to its key, and at every copy.

**Fix.** A copy in place keeps the origin as a move does. An origin that equals the key stays until all writes are applied, and is cleared once.
A copy of an old version onto its key has none. There is no new format, and no cost beyond one pass over the written keys.

**Test.** `TestMoveKeepsItsOriginThroughAReturnAndAChangeOfAttributes`. The tester's script and the reproduction script `move-with-attribute-change-loses-moved-from` passed.
