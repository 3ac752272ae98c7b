# A power loss at the end of a forced recovery ended the cluster

Found by a model-made test of the operator's tools. After `cluster recover` with a dormant voter, the new leader sent that voter its first entries, and lost power before its own sync. Every further recovery failed.

## Cause

The plan retained the newest log of all voters, but a forced voter compared it only with the logs of those that were not dormant.

## Fix

The floor of a forced recovery covers dormant voters too, since it lets them campaign. `TestForcedRecoveryRetainsTheLogOfADormantVoter` shows it. It has no cost.
