# A load balancer in `--join` blocked the restart of a sole voter

Found by a model-made test of membership. The balancer routed the voter's connection to the voter itself, and no leader was elected, although both nodes ran.

## Cause

Only the answer of the member that a seed stands for [counts](bug-placement-1-4-defects-of-the-placement-fixes.md). Each retry used the same pooled connection.

## Fix

If another node of the cluster answers at the seed, the probe asks that member at its advertised address. Dialing again was rejected, since a balancer may route by source address.
`TestSoleVoterRestartsWhenItsSeedRoutesToItself` and the reproduction script `balancer-seed-blocks-restart` pass. The cost is one more call in such a probe.
