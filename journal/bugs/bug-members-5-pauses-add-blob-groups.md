# Short pauses add permanent blob groups

Found by a model-made test of membership, in [the fix for a crash in a shared zone](bug-crash-in-shared-zone.md).

## Cause

During each pause of a node that every write needs, the leader opens a group without it. The repair then extends that group to the node, so the next pause needs another one, and a group with data cannot be removed.
At six groups for each node the leader stops reacting early, and a crash delays commits by over 2 s, as it did before that fix.

## Fix

Keeping the small group for the next pause was rejected on paper, since its data would stay at two copies. With a [required member](../required-member.md), a pause adds no group.
