# A resumed leader collected the bodies of a revert

Found by a model-made tester, after the fixes of L30 and L34. With a read window of 200 s, the leader was paused, and a folder was reverted through another node. When the leader resumed
160 s later, the reverted objects lost their bodies in 8 of 30 clusters.

**Cause.** The old leader began a cycle at the version from before its pause, and the new leader accepted the pin of that version. A revert after the cycle's version is protected only by its own pin
of 150 s, which the collector's pin extends. It had expired. A pause during the scan, followed by a late renewal, had the same effect.

**Fix.** After each `SetPin` and after the scan, the cycle reads a confirmed log time. It sweeps only if no two consecutive ones, starting with that of its watermarks, are 30 s apart, and if
the node has led throughout. The pin of 60 s then never lapsed. Only such a cycle removes the pin, which may otherwise be another leader's.

**Rejected.** A stricter `IsLeader`, or a fresh version after the pin, leaves the pause during the scan. A longer pin for reverts only moves the threshold.

**Cost.** A change of the leader during a scan now always fails that cycle. A leader that is paused between its last check and the removal can still remove its successor's pin, for up to 15 s.
That matters only to a scan that has outlasted a revert's pin.

`TestMarksCountOnlyIfThePinHasExistedThroughout` fails without the check of the log times. The tester's script passed once on 20 clusters.
