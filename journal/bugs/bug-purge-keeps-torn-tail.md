# A purge left the torn tail of a pack on disk

**Found** through a mistake in the disk checker of the [erasure coding](../erasure-coding.md) tests. It looked only at the last occurrence of a fragment's bytes, and so reported a missing
fragment in one random run. Further runs showed that it often met torn copies beside intact ones, minutes after the power loss that had left them.

**Symptom.** A power loss tears the record of a chunk. The node later copies the chunk again, into a new pack. After a purge, the erasure ends, and the torn blocks are still in the old pack.

**Cause.** Recovery closes a pack at its last intact record, and does not shorten the file. The erasure compared the live bytes with that length, so a pack whose records were all live had no garbage.

**Fix.** An erasure also rewrites each closed pack whose file is longer than its records. Ordinary compaction does not look. The bytes of a failed append to the active pack stay until
later records overwrite them, or the next erasure finds the pack closed.

**Test.** `TestErasureRemovesTheTornTailOfAPack`, with the planted defect `erasure_keeps_torn_tail`.
