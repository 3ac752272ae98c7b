# Limits that no fix removes

**A fixed number of copies and a growing minority.** With c copies of an item, destroying its c holders loses it. From 2c + 1 nodes on, they are a minority. Surviving the destruction of every
minority needs copies on a majority, which is 151 at 300 nodes. Up to 9 nodes Quire pays that. Above, the operator states f. A crash destroys no copy.

**A voter dies while another restarts.** Of three voters, A and B may have stored a commit that C lacks. If A dies and B returns on an image from before the commit, B and C see exactly what they would see had
the commit never existed. No rule can serve in one case and wait in the other, so they wait. This does not excuse [a voter that has long been dead](bugs/bug-H1-dead-voter-and-restart.md), for which the survivors had time to prepare.

**Dead members count toward the majority of nodes.** A leader cannot tell a dead node from one beyond a partition, and a cut-off side must refuse commits. It also needs time to notice the cut. Until then a side with a
quorum of voters commits safely, since no other side can.

**A generated id's outcome expires.** At 25,000 commits a second, permanent outcomes would be two billion a day. The id embeds its snapshot, so it is refused after its expiry and cannot run twice.

**An S3 ETag covers only the body,** because S3 clients compare it with the MD5 of their file.

## The boundary of the fault model

Each case has a twin inside the fault model, with the same disks, flags and messages at every node that must decide. Quire promises service in the twin, so no rule refuses the case.
`internal/testing/membershiptest/faultmodel_test.go` shows each as an expected failure.

**[f+1 empty disks and old images](lost-voters.md).** Of three voters, A and B commit a transaction while C lags, and the power fails before any other node has synced the decision. A returns empty, and B on an image from before the entry.
In the twin, the gateway stored the same bundle, but the power failed before the proposal left it. A returns empty, and B's current disk equals that image. That is f faults, so the cluster must return by itself.
Syncing the decision at one more node before the acknowledgement would separate the two. That is a larger f, with the same boundary one disk later.

**[Running nodes that were named as stopped](bugs/bug-L22-recovery-beside-later-voters.md).** The recovered nodes run on images from before a change of the voters, and the later voters run behind a partition.
For the recovered nodes, the twin has those voters destroyed and the operator's statement true, so the recovery must proceed. For the later voters, the twin has the others stopped, so a majority must commit.

**[An image from before a one-node cluster grew](bugs/bug-L24-image-from-before-growth.md).** It has its old command line, no member reaches it, and its client has never seen the grown cluster.
The twin is a restart of a cluster that never grew. Nothing that the growth writes can be in the image.

### Model-made review

A reviewer that wrote neither the code nor these arguments checked them against the tests' scenarios and the linked entries, by reading. None of the three is a preventable bug within the fault model.

| Case | Verdict | Can a node stop with its data intact? |
|---|---|---|
| f+1 disks | The twin holds, but only because the voters must return by themselves beside f empty disks. 0.4.0 waited instead, so this loss is the cost of that availability. The argument omits the size of the loss: all commits since the replicas' last journal sync. That interval has grown from 150 ms to 1 s at low rates, and is a choice | The voters already wait if an answering node has a later commit. Otherwise no node has evidence |
| Named as stopped | It holds, and needs a false statement by the operator. A lease does not help, since the later voters are a quorum and renew it themselves | Not before contact. At contact the later voters stop with their files. The bodies that a storage node may then reclaim are preventable at a cost, and remain a known issue |
| Image from before the growth | The twin holds. But one old disk and a partition do not exceed f, so this is a stated exception to the fault model, not an excess of faults. Only a witness outside the image, or an operator's step at each restart of a single node, would prevent it | Not before contact. At contact it stops and keeps its commits |

## Known issues with such a twin

| Case | Its twin |
|---|---|
| [A gRPC reply above 4 MiB to a call without a size](bugs/bug-H11-large-watch-events-and-grpc-replies.md#calls-without-a-size) | A client with a higher limit, which takes a shorter reply for the whole |
| [A lost tail marker](bugs/bug-L20-damaged-tail-marker.md) on one of three voters that all restart | That voter has also lost its last batch, and the batch's other holder runs on an old image. That exceeds f, so this wait is a choice, like the one for an empty disk |
