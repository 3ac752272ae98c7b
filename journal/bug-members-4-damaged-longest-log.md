# One damaged voter can leave three running nodes without a leader

Found by a model-made test of membership. It is a cost of the rule that protects commits beside a damaged log and an old image. The leader had appended an entry that no follower had. All voters stopped, and one of its Raft files was damaged: the metadata, or a segment header.

## Cause

A damaged log counts only if another log reaches its last entry, since a follower may run on an old image that has forgotten the entry. Peers patch records that they still have. Any other damage
reduces the log to its intact prefix, although its last entries may be readable.

## Open

`cluster recover` continues, and loses nothing on current disks. A fix would rebuild the damaged voter from a peer's checkpoint and log without a leader, and then append its own intact tail. It was not attempted.
Ignoring the tail would lose a commit beside an old image. `TestKnownIssueDamagedVoterWithTheLongestLogLeavesNoLeader` shows it.
