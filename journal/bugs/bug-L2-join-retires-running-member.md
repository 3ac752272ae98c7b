# A join retired a running member

Found by a model-made test of the operator's tools. A replacement started with the `--advertise` of a running member. That member
was retired, and with one of three nodes already dead the cluster had no leader, although two disks were intact.

## Cause

`AdmitNode` took an equal address as proof that the previous member had lost its disk.

## Fix

The leader dials the advertised address, and admits the node only if the process there has the disk id of the request and no
identity. That also refuses a delayed request of a process that has since ended, and a node that no peer can dial.
`ValidateChange` refuses the replacement while the previous member sends heartbeats, or if the other voters are no quorum.

Heartbeats alone were rejected as the test: a member that is cut off from the leader for 2 s would be retired by the same mistake.
A server that really starts on an empty directory at a member's address still replaces it, as the manual says.

## Evidence

`TestJoinAtAddressOfRunningMemberIsRefused`. The reproduction script `join-retires-running-member` passes.

## Cost

A replacement joins at the earliest 2 s after the last heartbeat of its predecessor.
