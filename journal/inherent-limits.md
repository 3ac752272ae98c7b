# Limits that no fix removes

**A fixed number of copies and a growing minority.** With c copies of an item, destroying its c holders loses it. From 2c + 1 nodes on, they are a minority. Surviving the destruction of every
minority needs copies on a majority, which is 151 at 300 nodes. Up to 9 nodes Quire pays that. Above, the operator states f. A crash destroys no copy.

**A voter dies while another restarts.** Of three voters, A and B may have stored a commit that C lacks. If A dies and B returns on an image from before the commit, B and C see exactly what they would see had
the commit never existed. No rule can serve in one case and wait in the other, so they wait. This does not excuse [a voter that has long been dead](bug-H1-dead-voter-and-restart.md), for which the survivors had time to prepare.

**Dead members count toward the majority of nodes.** A leader cannot tell a dead node from one beyond a partition, and a cut-off side must refuse commits. It also needs time to notice the cut. Until then a side with a
quorum of voters commits safely, since no other side can.

**A generated id's outcome expires.** At 25,000 commits a second, permanent outcomes would be two billion a day. The id embeds its snapshot, so it is refused after its expiry and cannot run twice.

**An S3 ETag covers only the body,** because S3 clients compare it with the MD5 of their file.

## Known issues that no rule prevents

Each has two runs with the same disks and messages, of which one must be served.

| Case | The run that it equals |
|---|---|
| [f+1 empty disks and old images](lost-voters.md) after a power loss | f empty disks, and a commit that was never sent. Waiting in both leaves a cluster down inside the fault model |
| [Later voters that were named as stopped](bug-L22-recovery-beside-later-voters.md) | Those voters are destroyed; for them, the others are |
| [An image from before a one-node cluster grew](bug-L24-image-from-before-growth.md) | A restart of a cluster that never grew |
| [A gRPC reply above 4 MiB to a call without a size](bug-H11-large-watch-events-and-grpc-replies.md#calls-without-a-size) | A client with a higher limit, which takes a shorter reply for the whole |
| [A lost tail marker](bug-L20-damaged-tail-marker.md) on one of three voters that all restart | That voter has also lost its last batch, and the batch's other holder runs on an old image. That exceeds f, so this wait is a choice, like the one for an empty disk |
