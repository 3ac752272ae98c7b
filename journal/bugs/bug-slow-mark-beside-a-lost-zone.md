# A slow mark stalled all writes beside a lost zone

**Seen** on 16 small machines, while the scripts for the [full-size runs](../full-size-outages.md) were tried. With one zone killed, 2,500/s fell to about 800/s, in bursts a second apart, on idle machines.
The traces put the time into `gateway.bundle`, outside any call.

**Cause.** Without a zone, a write needs all three members of a spare group. The writer avoids a member for 1 s if it is twice as slow as the median, and counted it like a dead one.
A group with a slow member then tied with one that had a dead member. After that one's failure, the write waited for a group with a healthy quorum, which took until the mark ended.

**Fix.** Members and groups have a fitness: fast, slow, overdue or unusable. Only the last excludes a group. At 2,000/s, the traces of the same fault then showed no such wait, and the slowest 1% took about 400 ms.
Release 0.6.0 has the same code, and was not run in that setting.
