# L54: a follower logged a whole restore as ordinary commits, and joined a reverted cluster to its lost history

**Found by** model-made testers. Both followers exited with 0. The first backup lacked all restored history; the second restored a state that never existed.

**Cause.** Only the start of a snapshot looked for a restore's marker. The cluster's version was compared with the snapshot, but not with the log's end, and
nothing showed that a version still meant the same commit.

**Fix.**
- The log ends before a commit that writes a restore's marker, and a snapshot follows the restore. `--verify` warns of a log of 0.5.0 that contains one.
- A cluster below the log's end is refused, by `backup` too. The follower exits.
- The time of a commit identifies it. The follower compares its last commit with the cluster's when it resumes, and after each pause of 200 ms between two events, since
  the client reconnects unseen. A manifest has that time for its version. After a difference the follower warns, and takes a snapshot.

**Wrong guess.** The first version also ended the log at each version jump. After a forced recovery nothing would then have been restorable until the
next snapshot was complete. The log now continues there, and a snapshot begins at once.

**Three more triggers**, from a later tester, all with a snapshot that no segment follows. The follower that took the snapshot started its log before it had read the mark; it now reads it first.
A snapshot of 0.5.0, or of a cluster that was idle past the journal retention, had no mark. The snapshot's time now stands in: a reverted cluster has assigned that version later.
A cluster clock that is ahead of the backup's can so cause one needless snapshot. A commit without a change has no time, and is accepted: refusing it caused a false gap after an upgrade.

**Remains.** The reverted cluster's own commit at that version cannot be compared once it is past the journal retention. That needs a follower that is down for as long, and a cluster whose journal begins exactly at the next version.

**Cost.** Up to ten short watch requests a second at low commit rates. The instants during a whole restore cannot be restored.

**Tests.** `TestFollowerSavesTheHistoryOfAWholeRestore`, `TestFollowerDoesNotJoinTheLogOfARevertedCluster`, `TestFollowerDoesNotJoinARevertedClusterToASnapshotWithoutALog`. The reproduction script `follower-omits-restored-history` passes,
also with `--before-marker`. With `--same-cluster` it meets the restore's new confirmation (L59), and a copy with `--yes` passes. `follower-joins-log-to-reverted-cluster` ends in a setup error, because the follower has exited before it reads the metrics.
A copy that expects this refusal, and starts the follower again once the cluster has passed the log, passes.
