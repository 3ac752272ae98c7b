# A hold instead of a backup's long pin

## Problem

A pin is a floor: it keeps every later version too. In an earlier run beside 4,000 transactions/s, a scan at a pin went from 0.6 to 67 s within
4.5 minutes, and a repair beside a pin of 6 minutes took seven times as long. A backup pinned until its last body, which for 300 TB is over a week.
It needs versions only to list. After that it needs chunks.

## Options

Only the chosen rows were built.

| Question | Options | Choice |
|---|---|---|
| What a hold stops | All sweeps: a week of garbage stays. Only the snapshot's chunks: every cycle would need their list | The lease epochs through its creation. Later uploads are collected as usual, so it keeps at most what the disks had at its start |
| How a sweep learns of it | A new field for the holders | The set of held epochs that renewed uploads already use. The blob store did not change, and its proof for unindexed packs waits, as it should |
| Where it lives | The upload holds: they are merged, cannot be released, and let expired uploads commit | An entry of the pin table without an extent. It inherits expiry and checkpoints. The watermarks list each of at most 64 |
| Order | Hold, then snapshot: the epoch bound is unknown at first, and a resumed backup cannot keep its version | Snapshot, then hold. A cycle reads the holds after its scan |
| Reference | A signed descriptor: 280 KB with each piece of a 50 GiB body | A token for each chunk, whose keyed hash covers the hold and so the principal |
| Spool | List everything first: the link idles meanwhile | The transfers consume it at once. Beyond 32 MiB it goes to the encrypted scratch database |

## Why a running cycle is safe

Take a cycle at version S and a hold of version V. The log creates a hold only while V is readable.

- V is at least S: the marks have every chunk of V, by the collector's existing invariants. Such a cycle ignores the hold, so one that starts between two backups finishes.
- The hold was created after the scan: no floor had passed V during it, so the replicas marked V.
- Otherwise the watermarks from after the scan list the hold, and the sweep skips its epochs.

My first design read the holds from the cycle's own watermarks. That loses chunks: the cycle starts beside the pin, the backup creates its hold and
releases the pin, and the scan reaches the keys later. A wait for log time above the scan's last check costs each cycle up to one tick of 1 s.

A renewal never creates a hold, and the backup renews once more before its manifest. Each read asks the leader for the log time, so a gateway with stale watermarks
cannot serve past the lease. After a release, it serves until its next heartbeat. Every call checks the token, which needs `read` without a prefix.

A purge waits for a cycle that skipped no epoch for a hold. So a purge from shortly before a backup can stay pending until that backup ends.

## Result

500,000 notes of 2 KB over a link of 25 MB/s, on one node and a busy machine: the snapshot closed after 3.2 s of a backup of 46.2 s, with 466 jobs in the spool. One run.

The effect on scans and repairs was not measured again. The simulation shows that the version is unreadable during the transfers, and that the bodies survive a power loss,
leader changes, a purge and a full disk.

## Not done

- New bodies of retained history are still read under the pin, since it is the pin that lets them ignore a later erasure of an S3 version. The first backup of a large history therefore pins for that transfer.
  References to them would need the exemption of the first case above to go, because a retention can expire a row before the scan.
- The follower's log keeps its own pin, which advances every 10 s.

## A mistake

I moved the export of history ahead of the listing, which had been the step that pinned the hidden keys. An export that outlasted the read window would then have
failed every snapshot. A test showed it when its pause moved to an earlier step. That pin now begins with the snapshot.
