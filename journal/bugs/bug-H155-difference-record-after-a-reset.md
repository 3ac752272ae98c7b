# A difference record may mark a replica that was just reset (H155, by reading)

A model found it by reading; it was not reproduced, and has no test. If a replica is reset between a collection's scan and the arrival of its record, it counts as lacking keys until the next collection.
It then refuses those reads and is no source, while the correct replica serves them.

**Not changed.** The mark can be right. Two wrong replicas are unmarked before that first record, so the one that was reset may have copied from the other.
Refusing a record whose scan precedes the reset would let that copy answer wrongly. The next comparison of all replicas clears a needless mark.
