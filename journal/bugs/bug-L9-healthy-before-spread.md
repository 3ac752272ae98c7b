# The status was healthy while copies shared a host

Found by a model-made test of the operator's tools. After a host had returned from a repair, the status was healthy before the copies had moved back.
The loss of one host then left four groups that were never repaired.

## Cause

Health counted members. A group with two of three members on the lost host and a write quorum of two had no source that was certain to be complete.

## Fix

A shard or group is degraded while a move can and must separate its copies. Such a group also has a write quorum of three
(bug-L7-commit-on-one-host.md), so its last member is a complete source.

## Evidence

`TestRandomLayoutsSurviveWhatTheStatusClaims` and `TestHostIsDestroyedAfterRepairOfAnother`. The reproduction script
`healthy-before-host-spread` waits for a healthy status on two of three hosts, which no longer comes. A copy that waits for the end of the repair passes.

## Cost

`healthy` returns later after an outage of a host or a zone.
