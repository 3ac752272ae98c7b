# Peer frames and chosen ids were outside the memory budget

**Found by** a model-made reading of the code, and shown by unit tests. See [bug-C7-index-memory.md](bug-C7-index-memory.md) for the index.

## Peer frames

Eight peer connections each began a frame of 96 MiB, and a node with 512 MiB had a heap of 770 MiB. Peers are trusted, so their requests were allocated without admission.

**Fix.** Each lane but Raft's has a budget, which a request of over 64 KiB holds from its header until its handler returns. The excess is discarded and refused. Waiting was rejected:
it delays the connection's small calls, and two nodes could wait for each other. One budget for all lanes was rejected, since a stalled bulk transfer would then refuse commits.

**Cost.** A peer that stalls within a large frame holds its share for up to 30 s.

**Tests.** `TestPeerFramesStayWithinTheMemoryOfANode` failed before. See also `TestPeerBudgetRefusesOnlyTheExcess`.

## Chosen ids

A voter's heap grew by 2.2 MB for each million chosen ids, since each run's filter and block index stayed in memory. A merge also built its whole filter there.

**Fix.** Metadata of over 256 KiB is read in pages, through a cache of 32 MiB. The file format is unchanged: opening a run verifies its one checksum, and computes those of the pages.
The writer produces the filter block by block, from the ids that it has written.

**Cost.** The table of pages takes about 20 KB for each million ids. Beyond about 16 million ids, a lookup may read 4 KiB of each large run. This was not timed.

**Tests.** `TestFlushedChosenIDsLeaveMemory` failed before. See also `TestPagedMetadataFindsEveryIDAndDetectsDamage`.

## Summaries of deep keys

`recency.SummarizeEntry` has no depth bound of its own. By reading, it needs none: its caller passes at most 2 MiB of keys, from entries of at most 1 MiB, and a folder takes at least a byte.

## A smaller member

Two real nodes had 8 GiB, and one 512 MiB. One commit of 64 MB took the small one to 393 MiB, and six such commits in a row to 664 MiB. No process had a hard limit.
A gateway admitted by its own memory, and the leader's memory bounded every voter's conflict history.

**Fix.** Heartbeats carry each member's limit, and the leader returns the lowest among the voters and among the storage nodes. A larger gateway refuses a commit whose estimate exceeds
a quarter of that, and the conflict history follows the smallest voter. Three eighths were tried first, and long keys then took the small member to 499 MiB.
Applying a commit in pieces was rejected: its bundle is fetched, verified, journaled and indexed as a whole.

Three caches also had 64 MiB on any node. Copies of 240,000 long keys took one node of 512 MiB to 661 MiB, and to 432 MiB once each cache had a 32nd of the memory.

**Cost.** One small member lowers the size limit of commits, and may shorten the conflict window, for the whole cluster. Nodes below 2 GiB cache less.

**Tests.** Before the fix, the load of `TestSmallMemberStaysWithinItsMemory` took 563 MiB. Sixteen commits just below the new limit take 322 MiB. See also `TestLeaderUsesTheBudgetOfTheSmallestVoter`.
`TestCopiesOfLongKeysFitTheSmallestNode` copies 240,000 keys; 200,000 took 533 MiB with the former caches. It omits the reclaimable pages of the executable, about 42 MiB.

## A member that returns with less memory

Admission cannot cover a limit that the leader has not heard. A node that returned with 512 MiB after eight commits of 64 MB used 745 to 936 MiB. In its heap profile, 497 MB were responses.
Three hedged holders each sent the same bundle, fetched bundles were not counted against the limit of `GetBundles`, and blob repair copied the same batches meanwhile.

**Fix.** A holder answers with only the size of a batch of over 8 MiB. The caller reserves that in a budget which replica and repair share, and asks again. A small replica fetches nothing ahead, and nothing while its journal is behind.
That left 435 to 478 MiB with incompressible commits. A bundle above a sixteenth of the memory is therefore also journaled without compression or a copy, and is replayed and read alone.
A collection precedes each such allocation, and the heap's soft limit is a third lower for the next 10 s.
Profiles then showed two more causes: that size must include the decompressed batch, and the store grew one page of 64 MB by `append`.
Refusing to start was rejected, since the condition is temporary and the largest bundle fits the smallest node.

**Cost.** One more round trip for a large batch. Nodes below 2 GiB catch up with less parallelism; this was not timed. The journal format is unchanged.

**Test.** `TestMemberThatReturnsWithLessMemoryStaysWithinIt` covers the catch-up and the replay after a kill. Each now peaks at about 350 MiB.

## Registrations

A home loaded up to 64 descriptors to find one occupied destination. It now loads 8 at a time, and stops at the first. This was found by reading, and has no test of its own.
