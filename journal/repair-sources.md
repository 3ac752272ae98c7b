# Repair from nodes that may have lost data

## Problem

An item is on 2 of 3 members, so any 2 members have it between them. Repair relied on that, and it is false once a
member runs on an older image of its disk. C misses a put, A restarts on an older image, and B is down past the repair
delay. The new member copies from A and C. B returns, finds that it is no member, and deletes the only copy.
`TestRepairFromOldImageKeepsTheOnlyCopy` reproduced the loss, with a healthy status. There were two defects: a restarted
node counted as a complete source, and the map alone authorized a delete.

## Options

| Option | Verdict |
|---|---|
| Detect the older image, with a start counter in the map | An image taken since the last start has the current counter |
| Block the move until the copy is proven | Safe. But after a power loss that also destroys one node, every survivor is unproven. A node is the target of at most 8 group moves, so the other groups would stay one copy short until an operator acts |
| Only hand off before a delete | The data returns with B. Until then the status is healthy and advises removing B, and a sealed group can be retired as empty |
| End the move, record B in the map, and hand off before a delete (chosen) | Redundancy returns at once for all that is reachable, and nothing forgets B |

## Design

A member's inventory is unverified from its start and from any damage. It is verified after a comparison with
`members - write_quorum + 1` verified members, or with every member that is still in the cluster. The source's
verification id is read before and after the copy, because the copy itself may find damage there.

A move that ends without proof lists its leaving members in `pending_handoffs`. Such a node makes the status unhealthy,
needs `--force` to be removed, and keeps its group from being retired.

Every former member, listed or not, sends the members what they lack, and deletes only after `write_quorum` of them have
confirmed each item as durable or as garbage. That also covers a report that was stale when the leader used it. Equal
digests end a handoff without a listing. Garbage whose tombstones have expired comes back, until the next sweep.

The price: if a node dies for good and another member of its groups restarts before the repair, the cluster may be unhealthy
until the dead node is replaced or removed with `--force`. `TestRemoveRefusesToLoseData` had required that exactly this
removal succeeds without `--force`. It now requires the refusal, and the success once the nodes have compared.

## Shards and journals

The first guess was that shards need nothing, because a replica's version exposes an older image. That held for the
release of a moved range (`TestRangeIsNotReleasedToAnOldImage` passed at once), and failed twice for reseeding:

| Defect | Fix |
|---|---|
| A damaged replica emptied itself for any peer at the feed floor. With stale watermarks, an older image qualified | The peer must also be durable through the replica's own version |
| A former holder that returned below the feed floor dropped journal entries that its successor had yet to copy | It waits for that backfill, at most for the journal retention |

## Evidence

`TestRepairFromOldImageOnProcesses` runs the schedule on five processes under recorded load. It passed 20 of 20 runs.
With the nodes of 0.2.0, and a fixed wait of 20 s for the repair, the cluster did not become healthy within a minute of
B's return in 8 of 10 runs. The planner's model runs 150 schedules with older images, and loses an item if
`pending_handoffs` is left empty.

A machine snapshot that includes memory keeps its verification. The handoff still returns the data, but the status does
not show that it is missing until then.
