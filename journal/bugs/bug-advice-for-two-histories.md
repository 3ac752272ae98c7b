# The advice for two histories destroyed objects that both had

**Found by** a model-made test of forced recoveries. Seven nodes without roles had two histories. Emptying all three voters of one, as the manual and the log advised, left 22 of 78 earlier puts unreadable.

**Cause.** The advice assumed voters without data. By default they hold shards, also in the map of the chosen history.

**Fix.** The manual, the log and the status now ask for a complete backup first, and for emptying only a majority. With that, the tester's control run kept every object, although two blob groups stayed unrepaired for its 60 s.
Only the text changed, so there is no test. The system cannot refuse the deletion of a directory.

**Cost.** None.
