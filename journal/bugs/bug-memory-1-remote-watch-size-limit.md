# memory-1 and memory-2: a remote replica never received a watch's size limit

A model-made test of memory limits found both. With 10,000 watches at a node without a replica, one commit of 30,000 puts killed two
replicas. At such a node, a watch of an accepted move of 8,000 objects with much metadata always got `too_large`.

## Cause

The fix of [C4](bug-C4-watch-and-forwarded-read-memory.md) added `SizeLimit` to the request, but the router did not set it. A remote
replica therefore encoded the whole page for every watch. The gateway charged such a page after the read, and that charge, unlike one
before the read, did not count toward the decoded metadata.

## Fix

The router sends the limit. The charge after the read, which a page from several shards still gets, now covers metadata too.

## Tests

`TestSizeLimitAppliesToLocalAndRemoteReplicas` fails without the fix. The charge for several shards has no test of its own. The
reproduction scripts `memory-1-remote-watches-kill-replicas` and `memory-2-remote-watch-stuck-at-metadata` pass. In the first, the
replicas peaked at 198 MiB, and only 92 of the 10,000 watches got a successful response within 25 s (74 at a node with a replica).

## Cost

A remote page above 4 KiB takes a second round trip.
