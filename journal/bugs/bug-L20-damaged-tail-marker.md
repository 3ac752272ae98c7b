# A damaged tail marker passed for a torn write

After a power loss, a voter's last Raft batch and its tail marker were both damaged. The marker had one checksum, so it looked like a
torn write, and the voter reported an intact, shorter log. Beside f old images, the batch's commits were lost without an error.

An [earlier entry](bug-members-2-damaged-log-and-old-image.md) called this undecidable. That holds for recycled segments, whose old
content is arbitrary. It does not hold for the marker, whose old content we choose.

| Option | Verdict |
|---|---|
| Count every marker with a bad checksum as damage | Rejected on paper. A power loss under load can tear the markers of all voters, and must need no operator |
| Sync the marker after the log | Measured earlier: it doubles the log's latency |
| A checksum in each 512-byte sector, and overwrite only valid sectors | Chosen. A torn write leaves valid sectors of two markers, and anything else is damage. No further sync for a batch |

Each sector repeats the marker's position, and a marker has at least eight, so a flipped bit or a lost sector still gives an exact repair
bound. A file without a valid sector in its first page, or a missing one, gives an unknown bound: that voter is no answer until a leader
repairs it. The file is replaced only after the metadata records the damage, so a second restart cannot forget it. A file grows by an atomic
replacement at twice the needed size, since a torn extension would leave invalid sectors.

## Cost

A wholly unreadable marker beside an intact log also counts, since nothing shows that the log is intact. If all of three voters restart then,
they wait for an operator. A device that tears a write inside a sector causes a false report of damage, but no loss.

## Evidence

`TestDamagedLastBatchAndMarkerAndOldImageGiveNoWrongAnswer` was the expected failure. `TestTornMarkerIsNeverDamage` writes 2,000 random subsets of
sectors, `TestDamagedMarkerKeepsItsPosition` damages every byte, and `TestLossOfTheLastBatchAndItsMarkerIsReportedUntilRepaired` covers restarts.
