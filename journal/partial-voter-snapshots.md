# Partial snapshots, sent by a follower

## Problem

A voter that returned after the leader had compacted its log got every outcome run again. One run on real processes moved 76 MB, of which the voter had 54. Six hours of outcomes at full load are
about 10 GB, all read and sent by the leader.

## Which bytes

Outcomes are a function of the log, but the files are not: each voter flushes and merges in its own phase.

| Option | Verdict |
|---|---|
| Skip the files that the receiver has, by checksum | Rejected by reading. Two voters share almost no file |
| Send the whole runs that end after the receiver's version | Rejected on paper. One merged run has up to 100 million outcomes |
| Cut both sides at the receiver's last decided version | Chosen. The sender streams the later decisions of one run as checksummed frames, and whole files after it. The receiver rewrites one run |

The receiver's last version is sent again, because aborts take no version and it may lack some. Everything is sent if the two maps have different version gaps, if the receiver has decided further than the sender
(it may have dropped outcomes that the sender's replay needs), and to a damaged voter. The receiver checks again that the stream fits its files. Damage in the run that it rewrites quarantines its state, so the next snapshot is whole.
Damage in its other runs is no longer overwritten by chance, and is repaired when a read finds it.

| Share of the log in the old image | Bytes sent, of 98,208 |
|---|---|
| 0% | 98,211 |
| 50% | 51,091 |
| 72% | 32,133 |
| 94% | 11,129 |

These are from `TestPartialSnapshotCompletesAnOldImage`, which then resends every id. The existing property test of restarts and transfers now uses partial snapshots too. Nothing was measured at 10 GB.

## Which sender

The leader opens its own snapshot, and sends it if it has under 1 MiB. Otherwise it asks the live follower with the longest log. That transfer restores only the state machine, a state that a crash could already produce.
The leader then resets the log with a snapshot without data. After 8 s without progress, or an error, it sends its own.

**Two wrong forms.** In the first, the leader always followed with its own partial snapshot, which made two restores. In the second, it did so only if the follower's checkpoint was below its log.
But that follower may have decided further than the leader, which would then send everything. So the follower now waits for its next checkpoint, at most 5 s under load.

The follower must be in the leader's term, and the receiver must have reached it, since a commit position needs a term at or above that of the commit. Both changes need cluster version 7, and no stored format has changed.
