# Paused peers stopped all downloads for a minute

**Found by** a model-made test of storage. Eight gateways got SIGSTOP during downloads, and no other node could read a remote chunk for 59 s.

**Cause.** Each connection may hold an eighth of the [budget of unwritten responses](bug-memory-1-unwritten-peer-responses.md), and kept it until its write timeout.

**Fix.** While calls wait for a lane's budget, a connection of that lane closes once its socket has accepted no byte for 3 s. A running caller closes it after the same silence.
Letting each connection send one uncharged response was rejected, since memory would grow with the number of nodes again.

**Cost.** Large responses can wait for about 4 s for each eight paused peers that have requests queued. A blocked write is repeated each second instead of every 5 s.

**Tests.** `TestPausedPeersAreDisconnectedOnlyIfOthersWaitForTheBudget` failed before. The reproduction script `paused-peers-stop-all-downloads` passes: its download ends 4 s after the pause.

**Very slow links.** Ten gateways kept downloading three chunks each from one holder for 100 s. At 1 Mbit/s for all of them, 63 connections closed, against 4 before the fix, and no download succeeded either way,
since a chunk then [had to arrive within 10 s](bug-slow-holder-link-fails-downloads.md). At 60 Mbit/s, 2 closed against none, and 9 downloads succeeded against 8. The reconnections thus cost no download, and the rule stays.
