# R106: a full voter with the longest log blocked elections

**Trigger.** Another program keeps one voter's disk at no free byte, the ballast is used up, and all voters restart. Only that voter has the last entry, so the others
[wait for it](bug-storage-4-full-voter-blocks-cold-start.md), and it can neither open its log nor sync a vote.

| Option | Result |
|---|---|
| A larger ballast | Rejected. A running node uses up any size, since every writer may take it |
| The others copy the entries without a leader | Rejected. It is a second way to append to a log |
| A second ballast of 512 KiB in the log's directory, which only the log's files may use, and only between the start and the first leader | Chosen |

**A wrong guess.** The reserve alone did not make the test pass. The log opened, but the recovery waited for probes of the seeds, and those began only after the node's
storage had opened, which waits for space too. The probes now start first.

**Remains.** Space is released in steps from 4 KiB, so a program that takes each step before the node's next write still wins. The reserve does not help a voter that fills up
while it runs and has more unsynced entries than the others; restart that one. Release 0.6.0 ignores the file.

**Test.** `TestFullVoterWithTheLongestLogBlocksNoElection` was the expected failure.
