# A partial upgrade advised a forced recovery

With two of three nodes upgraded, the restarted voters waited for the third, which refused their connections. The error had 900 characters, blamed an old
disk image, and advised `cluster recover`, which may lose commits. A refused handshake looked like a stopped node.

**Fix.** The handshake states each side's release, and a connection remembers a mismatch. That one error replaces a voter's wait reason,
a gateway's refusal and the obstacle of a recovery, which is now refused.

A first version changed only the nodes. With real binaries the client still asked the old node half of the time, which reported the new ones
as silent, and other errors had the cause once for each node. The client now compares the releases of the nodes that it has reached.

**Test.** `TestPartialUpgradeNamesItsCauseFirstAndOnce`.
