# An idle cluster could keep the quota reservation of an undecided commit

**Found by** a model-made reading of [W33](bug-W33-quota-after-unknown-outcome.md). It was shown only in a unit test.

**Cause.** `finishExpired` examines the undecided commits once for each value of the conflict floor. A commit whose snapshot the floor passed during its send was added after that, and the floor does not rise without commits.
Writes that needed the room got `overloaded`.

**Fix.** `retainGrowth` lowers `checkedFloor` to the commit's snapshot. Examining all commits at every write was rejected for its cost.

**Cost.** One more examination after such a commit.

**Test.** `TestCommitThatEndsBelowAConstantFloorIsNotRetained` failed before.
