# W54: `mv --batched` of a mistyped source exits with 0 (open)

**Found by** a model-made tester, from a lead. If the destination has any key, the command prints "Moved 0 objects" and succeeds; without `--batched` it gets `not_found`.

**Cause.** The remaining source keys are the only state of a batched move. Repeating it after a failure must succeed also if the last batch had committed, so an empty source
beside a used destination counts as finished.

**Options, none yet tried in code.** Always `not_found` breaks the documented repetition: a loop that repeats until success, such as that of the record checker, would never end.
A hidden receipt for the pair, written by each batch, tells the two cases apart. It needs an expiry, and a purge must remove it, since it names the folder.

**Test.** `TestKnownIssueBatchedMoveOfAnAbsentSourceSucceeds` is expected to fail.
