# Three addresses of one machine counted as three hosts

Nodes on 127.0.0.1, 127.0.0.2 and 127.0.0.3 reported that they tolerate "the loss of 1 host". Containers have the same effect, and
in a larger cluster all copies of an object could share a machine.

**Cause.** The default host was that of the advertised address.

| Option | Result |
|---|---|
| The boot id as the default `--host` | A reboot changes it. A later join then counts as another host, and stored clusters stay wrong |
| Store each node's latest boot id | After a reboot, one machine is two hosts until its last node returns, and two hosts stop writes while one is down |
| `/etc/machine-id` | Containers lack it or have their own, and cloned images share it |
| Compare the boot ids of running nodes, and store only the resulting host | Chosen |

A node without `--host` sends its boot id at `cluster init`, at a join and in heartbeats. `inferHosts` gives the nodes that an
address or a boot id connects one host. It runs only while all members are up, and also separates nodes that have moved apart.
A cluster of 0.4.0 is thus corrected once all its nodes run. VMs that were cloned from one memory snapshot share a boot id and need `--host`.

**A mistake on the way.** The first version kept the map's host tolerance when it merged hosts, and so claimed the loss of
a host before the copies had moved. `TestCopiesSpreadOverInferredHosts` found it. A changed host now resets that value.

**Check.** `placement/hosts_test.go`, which includes a reboot. Three processes on data directories of 0.4.0 now report "the loss of 1 node",
with the notice that all run on one host.
