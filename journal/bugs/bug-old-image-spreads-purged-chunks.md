# An old image spreads purged chunks (open)

A purge has been confirmed. One node then returns on an image from before it. The comparison of members copies its chunks to the others, and with
coding a member encodes them onto all nine holders. The returned node reports the purge as pending, so a new barrier sweeps the chunks everywhere.
But only that node rewrites its packs, since the others have stored that they have erased this purge.

`WaitForErasure` then returned while 3 of 9 simulated nodes had purged bytes in their packs, and 8 of 9 with coding. No read serves them.
Real processes showed the same spreading. Release 0.6.0 was not run.

A fix must make the receivers erase again, and the confirmation wait for them. Lowering every node's erased time at each new barrier would do that,
but any restart during a purge would then rewrite the files of the whole cluster. So a node should lower it only if it has received chunks since its rewrite.

`TestKnownIssueOldImageSpreadsPurgedChunks` showed it in 12 of 12 runs. With the return of only one node, two earlier forms missed it in 4 and 1 of 10.
