# Late writes at a starting node, and in the body of a commit

A model-made test of the HTTP interfaces found two abandoned writes that undid a newer acknowledged put.

| Trigger | Cause | Fix | Test |
|---|---|---|---|
| The write reached a node during its startup | The node knew no version, and took the first fresh one even after a stall | A stalled write without a known version gets 503 | `TestWriteThatStallsAtAStartingNodeUndoesNoNewerWrite` |
| The body of a JSON commit without an id stalled | Its guard began after the decoding | It begins with the header, and counts each read | `TestCommitWithAStalledBodyIsRefusedOnlyForANewerWrite` |

The pause detector now ignores requests during the startup. It would take the rest of the startup for a pause, and every write of the next 2 s would be refused.

The reproduction scripts `starting-node-commits-late-writes` and `commit-body-stall-is-not-counted` pass.

Cost: a write that waits for over a second at a starting node gets 503 even if nothing overtook it.

## Read-only tokens

By the code, a read-only token's S3 put joined the write group of its key, which then waited for a commit that the node refused.
The gateway now refuses it before the body (`TestReadOnlyPutIsRefusedBeforeItJoinsAWriteGroup`), and does not queue such a delete. The delay was not measured.

Recursive commits, retries and partial names were [fixed later](bug-L13-commits-without-an-id.md).

## Directly after `cluster init`

A model-made test once got the 503 of a starting node for a put that followed `cluster init`, which returned before the nodes had started. The command now waits until each node
has read a snapshot (`TestInitWaitsForANodeThatStartsLate`). The 503 itself was not reproduced.
