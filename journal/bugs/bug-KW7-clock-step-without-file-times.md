# KW7: a clock step during the upgrade from 0.4.0 is missed in a copied data directory

**Found by** a model-made reading of [W8's last fix](bug-W8-unrecorded-date.md), which admitted it. **Not fixed.** S3 date conditions can then miss a write.

**Why no fix is complete.** Release 0.4.0 stores wall times only in the change times of its objects. Take two clusters that stop with the same bytes. In the first, the clocks reached time T, a gateway that could not commit stated
the date of an object from just before T, and that object was deleted. In the second, the clocks never passed T minus an hour. Both are copied without their file times, and start at T minus an hour. A key that is then
written must count as modified since T in the first, and as unmodified in the second. The nodes see no difference.

| Option | Against |
|---|---|
| Count every date after the upgrade as repeated | The step has no bound, so `If-Unmodified-Since` would fail for ever for each later write |
| Scan the live objects for their latest change time | It narrows the case to dates of deleted objects. But the bound must be in the log before the first write, so every upgrade would wait for a scan of all shards. It was not built |

**Test.** `TestKnownIssueCopyWithoutFileTimesHidesAClockStepDuringAnUpgrade`.
