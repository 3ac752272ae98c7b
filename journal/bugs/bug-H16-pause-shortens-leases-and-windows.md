# A pause expired new upload leases and shortened the read window (H16)

Found by model-made testers, in two forms.

**An upload through a resumed node had an expired lease.** The cached log time was dated from the receipt of its reply. It is now as old as the request.

**A snapshot expired up to 2 s early after a pause of the leader.** The window of a version starts at the stamp of the entry that supersedes it, but the version stays the newest until that
entry is applied. The next entry added the pause in between. The leader now counts at most 250 ms of any period in which entries are pending and none is applied. That also covers a stalled disk or quorum.
Adding 2 s to each window was rejected, because it changes the replicated state machine and does not cover a longer stall.

**Cost.** Log time runs slower while commits take over 250 ms with none finishing in between, so everything expires later. A window can still lose those 250 ms.

`TestLogTimeThatWaitedThroughAPauseIsStale` and `TestLogClockSkipsAStallOfPendingEntries` show the two. The reproduction scripts `resumed-node-grants-expired-upload-lease` and `pause-shortens-the-read-window` pass.
