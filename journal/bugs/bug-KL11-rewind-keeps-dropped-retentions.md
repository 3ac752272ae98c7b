# A rewound replica kept the retentions of dropped commits

The manual told the operator to set recently changed retentions again after `cluster recover`. A model-made test of that caveat showed more, and a model-made tester found it independently on real processes.
A replica that rewound kept each dropped purge, erasure, and added, shortened or removed retention. It refused versions that its peers served, passed its table to new replicas, and would have erased that history.

**Cause.** `RewindReplica` copied the keys and rows through the retained version, but stored the retention table as it was after the dropped commits. The table has no versions.

**Fix.** The table has an undo log: before each change it records the rules or the purge that the change can touch. A rewind applies those records backward, drops the later erasures,
and clears the flags that they have set in copied rows. A horizon that a sweep has raised stays. Records are trimmed at the replica's lowest floor, below which no range can be rewound.
The log is part of the checkpoint and of the table's transfer, so a replica that joined during the dropped history has it too.

| Option | Verdict |
|---|---|
| Take the table from a peer | Rejected. With separate storage nodes, every replica rewinds |
| Rebuild it from the keys | Rejected. Only some replicas have those keys, and they hold no horizons |

**Cost.** One record for each change of a retention or purge, for the read window or the life of a pin. A change of an enclosing prefix records all rules under it. The first form copied each rule's former durations into every record, so a bucket that changed its lifecycle often made the checkpoint quadratic. Release 0.5.0 ignores the field, so a change that it applied is not undone.

**Tests.** `TestRewindUndoesDroppedChangesOfTheRetentions` fails without the fix, and `TestRewindUndoesOnlyLaterErasures` covers the erasures. `TestRewindRestoresEachEarlierTable` compares 400 rewinds with the tables of their versions, and bounds the size. The undo of a dropped restore step has no test.
The reproduction script `rewound-replica-keeps-erasure` passed plain, with `--purge` and with `--spread`, once each.

## What stays open

If the dropped history ran for longer than the read window, its replicas have compacted the retained state, and the collector may have deleted the replaced bodies. Both were right then, and precede the recovery, so no step of it can bring them back.
Only keeping every version for ever would. The recovery is refused while any such node answers, and reads get `unavailable`. `TestKnownIssueRecoveryFromBeforeTheReadWindowLosesObjects` shows it.
