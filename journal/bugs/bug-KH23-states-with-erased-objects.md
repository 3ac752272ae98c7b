# KH23: a state with an erased or purged object cannot be listed or reverted

**Found by** a model-made reading of the manual, which states both. An erased S3 version makes each state that contains it unlistable, and a purge does that to the directories around its prefix. **Not changed.**

**Why no fix exists.** Such a listing has three possible answers.

| Answer | Breaks |
|---|---|
| With the object | The erasure: its name, size, digest and metadata stay readable |
| Without it | The promise that a read of the past is a state that the cluster served. A sync would take the key for absent then, and a revert would delete its current object, which no one asked to erase |
| A refusal | Only the availability of that state |

The refusal names the key or the prefix, and every other key and subdirectory of the state stays readable and revertible. A partial listing that the caller asks for would be a new feature.
The refusals that had no such cause are fixed: see [H22](bug-H22-purge-of-unused-prefix.md).

**Tests.** `TestOnlyOpenSnapshotsReadErasedAndPurgedObjects` and `TestRevertRefusesErasedAndPurgedObjectsInTheReadWindow` require the refusal.
