# Absence at any replica

**Problem.** A move must not overwrite its destination, so the destination must be absent at the snapshot. Only the destination folder's home could say so, together with the commit's registration,
and only once it had applied the folder's last write. A commit thus waited for one machine and for its relay. At full size, the slowest 1% spent [18 ms](full-size-outages.md) in abandoned calls of that kind.

| Option | Verdict |
|---|---|
| An exact read at any replica, hedged | The fallback, and all that runs before the finalization. For a recently written folder it costs a further round trip to the feed |
| A set of all keys on the voters | Not built. Records do not mark deletes, and 60 million keys take up to 1 GB |
| Put the replica's version into the record, and let every voter check it | Not built. It needs a new record format, and a failure would be a logged abort where a second read suffices |
| **Any replica answers at its own version D, and the leader's conflict history covers the rest** | Chosen |
| The leader checks all read keys of the record since D | Rejected on paper: the previous holder has just rewritten the manifest, so it would fail in exactly the busy folders. The proposal has a mask of the write keys instead |

The gateway asks the leader only if its own summary of recent writes does not already show the folder unchanged since D.

**Why it is safe.** The check is a statement about committed history: no write of those keys in (D, snapshot]. Any voter that has applied the snapshot can make it, at any time, so it needs neither the append lock nor the leadership.
It fails, and the gateway reads exactly, in these cases:

| Case | Why | Planted defect |
|---|---|---|
| A key was written after D | It may exist | `trust_absence_at_old_version`, `propose_after_unconfirmed_absence` |
| A key exists at D | It may have been deleted since | `propose_before_destination_check` |
| D is below the history's floor | The floor is the history's own, since a replay after a restart begins above the watermark's | `confirm_absence_below_history` |
| D is below the last version gap | The replica may have a dropped history | `confirm_absence_at_foreign_version` |
| The leader has not applied the snapshot | A new leader first waits for its read index | `confirm_absence_before_snapshot` |
| The cluster version is below 7 | An old leader would ignore the field | `send_absence_check_to_old_leader` |

**A trap.** A resent proposal can find its own earlier copy in the history. The exact read that follows could fail, and the gateway would then refuse a transaction that has committed.
So a failed check of a resend is `outcome_unknown`. An [independent tester](folder-lease-check.md) found six more mutants that these tests missed, and no wrong answer.

**Late records stay.** The plan was to delete them, and to let each batch wait for all of its checks. But the slowest of ten calls is near the p93 of one, on every commit's path.
Instead a check starts when its commit arrives, and not when the batch closes. A commit that is ready in time no longer wakes between the bundle's sync and the proposal.

**Gain.** It was not separated from that of the leases. On 59 nodes at 20,000/s, 5 commits a second needed the exact read. The check costs 1.08 calls for each commit instead of 0.86,
since hedges add to them and a batch no longer shares one call for a node.
