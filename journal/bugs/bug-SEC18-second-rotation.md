# SEC18: a second `rotate-key` reported success and activated nothing

**Found by** a model-made tester. Before `--retire`, the second key leaked; the operator added a third and ran `rotate-key`. The leaked key stayed active, and new tokens died at the next restart.

**Cause.** During a rotation every request counted as a repetition, without a look at the key files.

**Fix.** Activation and retirement are refused while any file has a key besides the two of the rotation. Retirement is included, because the step after it is to keep only the newest key, which would delete the active one.
A result that rests on the files is now always checked again after a heartbeat, since the third key may just have been written.

**Rejected.** Chaining the rotations: the map has room for one previous key, and tokens of two earlier keys would need a new format.

**Cost.** Each `rotate-key` takes one more second.

**Test.** `TestRotationIsRefusedBesideAThirdKey`. The reproduction script `second-rotation-activates-nothing` passes; it accepts the refusal.
