# L50: `--keep` removed the last good snapshot

**Found by** model-made testers, in four ways: after slight growth, after one read error, beside a damaged manifest, and in a gradual decline (KL9).

**Cause.** Each run derived the protection from the retained manifests, and removed the ones that showed the loss. An unreadable manifest was
replaced by its neighbor. Snapshots were removed before anything checked those that stayed.

**Fix.** A prune first reads every manifest and every table that stays, and finds their large bodies in a listing. `--prune` of a directory also reads
the whole latest snapshot. At any damage it removes nothing. Each manifest has two new values for each total:

| Value | Use |
|---|---|
| The peak since the last decline of a tenth | Small declines add up, although their snapshots are gone |
| The depth of the decline after it, written before any removal | The evidence outlasts the later snapshots |

A snapshot stays once a later total is a tenth below its peak, until that total recovers. If the total reached half, it stays until `--remove`.
So at any rate of decline, a snapshot with over nine tenths of the peak is retained.

**Rejected.** Always retaining the peak: one deleted object would defeat `--keep 1`, which removes purged bytes. Exempting a single step: 100, 60 and 40
objects would lose the first. A `spared.V` file: its loss would permit a removal.

**Given up: overwrites of equal size.** A job that rewrites every object with good bytes, and a fault that rewrites them with bad ones, give the same keys, sizes and times, and bytes that the backup cannot judge.
A rule that spares the snapshot before the second also spares it before the first. Then `--keep` never expires anything for such a job, and `--keep 1` no longer removes a body that was overwritten and purged.
Sparing only the first such snapshot fails as soon as a legitimate rewrite has taken that slot. `TestKnownIssueKeepRemovesTheSnapshotBeforeOverwritesOfEqualSize` shows the case.
Refusing the prune until an operator confirms the rewrite was considered again. It needs a threshold, and a fault that rewrites less than that between two snapshots passes it, while a working set that turns over
stops every prune and fills the disk. The two runs have equal inputs except for bytes that only their owner can judge, so no rule removes the one snapshot and keeps the other.

**Cost.** After a deliberate decline of a tenth, one more snapshot stays, with a warning. A damaged manifest no longer ages out: it stops pruning until
it is replaced or removed. The fields are optional, so 0.5.0 reads the manifests; its `--keep` ignores them.

**Tests.** `TestKeepSparesTheSnapshotBeforeADecline`, `TestKeepRemovesNothingAfterAReadErrorOrDamage`. The reproduction scripts
`keep-removes-spared-snapshot-after-growth`, `keep-removes-spared-snapshot-after-read-error`, `keep-counts-damaged-manifest` and `keep-removes-snapshot-in-gradual-decline` pass.
