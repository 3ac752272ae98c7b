# A removal or a late drain lowered the fault tolerance

The manual admitted that removing one of three nodes lowers f to 0. A model-made test of membership found that the first attempt
of a drain, held in a paused gateway, does the same after the drain was cancelled.

## Cause

Only a stated f was protected. The requests were idempotent, but not ordered against each other.

## Fix

`ValidateChange` refuses a drain, removal or replacement that lowers the provided f. The operator states the lower one first.
A model-made test of the fix lowered the reported f by leaving one host with half of the nodes. That is refused too (`TestRemovalKeepsTheHostsEven`).

Drains, removals and configurations carry the map epoch that the client read at the start of the call, and the map records the
epoch of the latest such command. An older request is refused unless it is in effect already. A command that changes nothing is
recorded too, because a cancellation may overtake its drain. Request ids were rejected for that case: an id that has never
arrived cannot be known as outdated. A condition on the map epoch itself would fail at every move of the planner.

The Go client reports `outcome_unknown` for any failure after an attempt without a reply. It did so only for `unavailable`.
Only a removal is then sent again with a newer epoch: a model-made test showed that a drain could otherwise undo a cancellation (`TestDrainWithLostReplyUndoesNoCancellation`).

## Evidence

`TestFaultToleranceFallsOnlyOnRequest`, `TestDelayedCommandHasNoEffect` and `TestConcurrentCommandsAllSucceed`. The reproduction
script `remove-lowers-fault-tolerance-silently` passes. `late-drain-undoes-cancellation` drains one of three nodes, which is now
refused; a copy with four nodes passes.

## Cost

Shrinking to an even node count takes one more command. Each command takes one more round trip and one map change. A request
without `map_epoch`, as from an older client, stays unconditional.
