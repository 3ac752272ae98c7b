# Two unsafe writes after a forced removal

A model-made review suspected both, and the Go tests below reproduced them. Neither was run on real processes.

## An upload without its chunks committed

The nodes with an upload's chunks died and were removed with `--force`. Its commit was then acknowledged, and the object was unreadable.

The removal now records the log time in each group that lost a write quorum. A gateway refuses an earlier part or handle with a chunk in that group, or in a retired one,
with `upload_expired` (`TestUploadThatAForcedRemovalLostDoesNotCommit`). Expiring all leases was rejected, since it would end the uploads of intact groups too.

Holders that were replaced on empty disks had the same effect, so the check also covers a group with a retired write quorum (`TestUploadThatReplacedDisksLostDoesNotCommit`).

The cost is one field in the map, and an upload whose chunks survived in such a group is refused too. The check uses the gateway's map, so a commit before that
map arrives counts as one before the removal.

## A group took writes with one copy

Such a group gets a write quorum of 1 until its repair. Only the required number of hosts stopped its writes, and that is 1 if all storage nodes share a host.
A group now also needs a quorum of two nodes unless the fault tolerance is 0 (`TestGroupThatLostAQuorumTakesNoWritesOnOneStorageHost`).
