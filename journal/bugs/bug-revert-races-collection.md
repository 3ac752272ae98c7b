# A revert at the end of the read window committed a collected body

Suspected in a model-made reading, before the release of `revert`. Its script did not show it on local processes. In the simulation, a gateway with 500 ms of delay lost 6 bodies of 40.

**Cause.** Without a retention, a revert reads an old descriptor through the read window. The floor then passed that version, and a collection deleted the chunks before the commit.
A copy is safe because it depends on its source, and a revert from retained rows because their erasure waits.

| Option | Result |
|---|---|
| The certifier refuses a source version below the floor | Rejected on paper. A collection that began before the commit may scan the source after the floor has passed |
| A pin until the commit | Rejected for the same reason |
| Refuse versions near the floor | Rejected. A commit may take half of the default window |
| A pin of 150 s that does not expire while a collection marks | Chosen. The collection's own pin, which was optional, shows that it runs |

If the pin is refused, one retention must cover the whole source: a replica that has not learned of the floor would still answer.

**Cost.** One log entry for each revert or batch. The source's old versions stay for 150 s after it.

**Tests.** `TestRevertAtTheEndOfTheReadWindowKeepsItsBody` and `TestRevertPinExpiresOnlyAfterARunningCollection`.
