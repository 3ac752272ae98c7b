# SnapshotAt refused a version that a narrower pin kept

A model-made test of the transfer fixes held a version with `PinOnlyPrefix` past the read window. Another client's `SnapshotAt` got
`snapshot_too_old`, where 0.3.0 read the pinned keys. `SnapshotAt` had begun to return the refusal of its own, wider pin.

The refusal's message now says whether a narrower pin may exist. If so, the client checks the version again and opens the snapshot without a
pin. Only the message changed, so old logs replay to the same decisions. The first version only checked again, and an existing test caught
it opening a version whose last pin had just been removed.

`TestSnapshotAtReadsAVersionPinnedUnderANarrowerPrefix` shows it, and the reproduction script `transfers-2-snapshot-at-refuses-pinned-version` passes.

As in 0.3.0, such a snapshot expires with the other pin, unless its caller passes that prefix. A refusal scans up to 256 pinned ranges.
