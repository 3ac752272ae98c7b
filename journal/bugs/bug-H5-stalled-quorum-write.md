# A damaged chunk on a stalled disk blocked moves

Suspected in a model-made review, and reproduced in a test with a simulated disk, not on real processes.

A holder with a damaged item writes `unindexed-quorum` under a lock that `GetVerification` and `followView` also took. While that write
waited for a full or stalled disk, the RPC timed out instead of reporting the stall, so a joining node never finished its copy.
`followView` also drops old bundles, which frees space.

The RPC still gives no verification before the write is durable. It now returns `no_space` if it has waited for 0.5 s and the disk is stalled,
and the caller counts the holder as unreachable. `followView` starts the update in the background. Answering without the
write was rejected, since a repair could then raise the quorum before the earlier one is stored.

`TestStalledWriteOfTheUnindexedQuorumBlocksNoMoveOrReclamation` shows it. The cost is one goroutine for each such RPC.
