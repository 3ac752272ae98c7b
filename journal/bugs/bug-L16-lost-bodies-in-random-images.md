# A random schedule of old images once lost bodies

`TestRandomImagesAcrossMembershipChanges` lost bodies in one run without a trace (old-configurations.md). That has not recurred, so its cause is unknown, and
no fix is claimed. The run predates the rule that a restarted holder is unverified.

## Runs after the fixes of membership and recovery

720 runs were made, of 240 new seeds with 1, 3 and 5 nodes. 719 passed, and none lost data or gave a wrong answer. That is too few to exclude a loss of the known rarity.

- In `nodes=1,seed=50055` the cluster waited for `cluster recover`, so its history was not checked. One of three voters had just restarted from a power cut when the
  schedule emptied another. That is the cost of bug-L20-empty-disk-and-old-image.md. The schedule runs no forced recovery, and was not changed for this.
- Before those runs, 12 of 48 that began with one node stopped at the refusal of bug-L19-seedless-image-forks.md, because the schedule gave only the first
  sole voter its seeds. It now restarts the members whenever a cluster of one or two nodes grows to three.

A further 4,074 runs of 1,358 new seeds were made on four later commits, 1,428 of them on e131138. None lost data or gave a wrong answer. Two more, `nodes=3,seed=110114` and
`nodes=5,seed=130001`, emptied voters right after a power cut of another, and ended in the same wait for `cluster recover`.
