# Limits that no fix removes

**A fixed number of copies and a growing minority.** With c copies of an item, destroying its c holders loses it. From 2c + 1 nodes on, they are a minority. Surviving the destruction of every
minority needs copies on a majority, which is 151 at 300 nodes. Up to 9 nodes Quire pays that. Above, the operator states f. A crash destroys no copy.

**A voter dies while another restarts.** Of three voters, A and B may have stored a commit that C lacks. If A dies and B returns on an image from before the commit, B and C see exactly what they would see had
the commit never existed. No rule can serve in one case and wait in the other, so they wait. This does not excuse [a voter that has long been dead](bug-H1-dead-voter-and-restart.md), for which the survivors had time to prepare.

**Dead members count toward the majority of nodes.** A leader cannot tell a dead node from one beyond a partition, and a cut-off side must refuse commits. It also needs time to notice the cut. Until then a side with a
quorum of voters commits safely, since no other side can.

**A generated id's outcome expires.** At 25,000 commits a second, permanent outcomes would be two billion a day. The id embeds its snapshot, so it is refused after its expiry and cannot run twice.

**An S3 ETag covers only the body,** because S3 clients compare it with the MD5 of their file.
