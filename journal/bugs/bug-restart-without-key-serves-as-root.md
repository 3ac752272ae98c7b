# A node restarted without its cluster key served every local caller as root

A model-made test saw it once. It repeated on each start without `--cluster-key` and with a loopback `--listen`, which is the default.

## Cause

Only the flag decided whether a node authenticates. The data directory did not record that its cluster has a key.

## Fix

Before it serves its port, a node with a key syncs the empty file `cluster-key-required`. A start without a key is refused if the directory has that file and an identity.
It is also refused if the advertised address is not a loopback address: a node without a key answered no request for such a host anyway.
`TestStartWithoutKeyIsRefusedForDataOfClusterWithKey` shows it. On real processes, a node of each release was upgraded, refused without its key, and served its data with a new key.

A fingerprint of the key was rejected, since a key replacement is just a start with another key. A field of the identity was rejected, since a development cluster that
once inherits `QUIRE_CLUSTER_KEY` would have no way back.

## Limit and cost

Release 0.3.0 and earlier stored nothing that depends on the key. If such a node advertises a loopback address, its directory equals that of a development cluster, so it is
protected only from its first start with the key after the upgrade. The fix costs one file and two syncs, once.
