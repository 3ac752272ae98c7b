# A voter behind a firewall never became dormant

Found by a model-made test of membership. The port of one voter of three had been closed for 80 s. After a clean restart of the other follower there was no leader.

## Cause and fix

The voter's outgoing connections worked, and each of its pre-vote requests restarted the minute before a [dormancy](bug-H1-dead-voter-and-restart.md). Only responses
now delay or end a dormancy. `TestVoterRestartsBesideAnUndialableVoter` and the reproduction script `undialable-voter-never-dormant` pass. The fix changes no format.
