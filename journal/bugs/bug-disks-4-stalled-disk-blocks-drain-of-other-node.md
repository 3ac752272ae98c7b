# A stalled node blocked the drain of another

Found by a model-made test of disks. While one node's disk was stalled, the drain of a healthy node did not end.

**Cause.** The draining node's index partition went to its standby, the stalled node. That never loaded it, so the draining node had to keep the predecessor.

**Fix.** A stalled node gets no partition, and loses one that it was taking over.

`TestStalledNodeTakesNoIndexPartition` and the reproduction script `stalled-disk-blocks-drain-of-other-node` pass.
