# A fenced node called a possible recovery impossible

Found by a model-made test of the operator's tools. All nodes restarted after a forced recovery, before those that had missed it had rewound. Of 20 runs of `cluster recover`, 15 said that too few voters answer.

## Cause

The client took the plan of any node, and a fenced one reaches only its own side.

## Fix

Before a node reports an obstacle, it asks the silent voters for their recoveries. If it has missed one, it answers `unavailable`, and the client asks another node. That costs up to 0.5 s.
`TestFencedNodeDoesNotPlanARecovery` shows it.
