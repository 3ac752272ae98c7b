# Voter recovery

## Problem

A voter may start on an old, valid disk image, and no local check detects that. It has then forgotten
votes and acknowledged entries. The starting design was: a restarted voter does not vote until it has the
term and last log position of f+1 recovered voters, or of all other voters; afterwards it votes only in
terms more than one above the highest heard, and only for a log at least as recent as any heard.

## Check

`internal/ordering/consensus/model_test.go` explores an abstract Raft exhaustively: one entry per leader, any
node may campaign at any time, any node may restart on any earlier image, and at most f nodes lack
acknowledged state at once. It checks one leader per term, leader completeness, and that no superseded
leader confirms a read.

The starting rule showed no violation with 3 voters (10.5 million states), once a recovering voter also
acknowledges nothing. **It loses a commit with 5 voters and one rollback**, in two ways:

- A forgotten acknowledgement. Leader A replicates to B. B rolls back and hears from C, D and E, none of
  which has the entry. A replicates to D and commits, counting B. B, C and E elect C.
- A forgotten vote. D votes for C in term 2, rolls back, and hears only term 1. It acknowledges leader A's
  entry, which commits. E votes for C, and C wins with D's old vote. Skipping one term does not help,
  because the broken promise is the one not to follow A.

## The rule that was built

1. A restarted node ignores all Raft messages until it is admitted.
2. It is admitted by a leader that a quorum confirmed after the request arrived (one ReadIndex round),
   or by two answers from every other voter with no restart in between.
3. It adopts the highest term heard and votes only in later ones. It votes only for a log at or above the
   most recent position heard (the floor), and campaigns only once its own log is there.
4. A candidate that needs two or more other votes asks those voters again, and counts the votes only if
   none of them has restarted. This costs one round trip and no sync per election, and nothing with 3 voters.

Requiring a leader costs no liveness, because f+1 recovered voters elect one by themselves.

| Voters | Terms | Campaigns | Restarts | States | Violation |
|---|---|---|---|---|---|
| 3 | 3 | 3 | 2 | 624,456 | none |
| 5 | 2 | 2 | 1 | 242,153 | none |
| 3 | 3 | 4 | 4 | 16,395,108 | none |
| 5 | 3 | 3 | 1 | 13,416,871 | none |
| 5 | 2 | 2 | 2 | 17,998,553 | one, first misreported as none; see test-reviews.md for the corrected model |

The last three rows need `go test ./internal/ordering/consensus -run RecoveryRule -consensus.fullmodel`.

| Part removed | Shortest counterexample |
|---|---|
| All | A wins term 1, rolls back, and wins term 1 again |
| The floor | A commits on A and B, rolls back, and wins with C's vote |
| No appends before admission | B wins term 2, rolls back, and acknowledges an entry of term 1's leader |
| No heartbeats before admission | The same, and the old leader confirms a stale read |
| The leader's answer | The forgotten acknowledgement above |
| The second look at votes | The forgotten vote above |

The second answer in step 2 first rested on an argument: with one answer each, B can hear from C after
C's rollback and from A after A's, although the two were never faulty together. The model has since shown
that it is needed with 5 voters and 2 rollbacks.

## Membership

This model has a fixed configuration; old-configurations.md has the one with membership
changes. "Every other voter" means the voters of the newest committed configuration in any answer, and
of every later uncommitted one. The newest alone is not enough: if {A, B, C} -> {A, B} is only in A's log,
B could roll back and hear from A alone while C holds a commit. The commit of a configuration is synced,
so that a removed dead voter is not waited for after a power loss.

## The library's three problems

| Problem | Handling |
|---|---|
| A heartbeat's commit index is above a shortened log, and the follower panics | The follower accepts a heartbeat's commit index only up to an entry of the leader's term. Clamping to the last index is not enough: an old image may hold other, uncommitted entries there |
| The match index never moves back within a term | Messages carry a random number drawn at each start. When it changes, the leader removes and adds the follower in its own memory, with an absent voter in its seat so that the quorum never shrinks. No election is needed |
| A rolled-back voter elects a peer that lacks commits | Steps 1 and 3 |

## Limits

- A voter whose disk was known to be lost once counted as an answer with an empty log; see placement.md and
  bug-L20-empty-disk-and-old-image.md.
- With 3 voters, one dead and another restarted, the cluster waits. `ForceRecovery` is the override.
  It skips 1,000 terms so that no term is reused. A voter that later returns with dropped entries that it
  knows as committed stops with an error.
- An image from a time when the node was the only voter needs more than this rule; see
  old-configurations.md. A damaged log is different: the known peers are stored until the repair is complete.

## Wrong guesses

- The model first reported a violation without any restart. Its property was wrong: an entry that a later
  term commits need not be in the log of a leader between the two terms.
- A test of the floor stalled the disk of the only voter with the entry, to keep it from winning. It won on
  the other two votes, replicated, and handed over, which is correct. The test now stops that voter.

## Fencing a forced recovery

**Problem.** A forced recovery may drop commits and use their versions again. A node that did not answer could later
serve or pass on the dropped ones. The check of the nodes that did answer was also inexact: it counted every unapplied
record as a commit, and compared log indexes without terms.

| Option | Verdict |
|---|---|
| Exclude every node that did not answer | Sound, but a storage node that is merely down would have to be emptied, with perhaps the last copy of a chunk |
| Jump the version counter, so that no version is reused | Needs no clock. But every replica would seem 2^32 commits behind at once, and a replica that far behind stops holding the log back |
| Put the recovery into the cluster id of peer connections, and let each node prove that it has seen nothing dropped | Chosen. The transport already compares that id |

The proof is a `CommitPosition`: a version and map epoch, with a log index and a term at or above those of their commit.
Feed pages, leader answers and heartbeats carry one, and each journal block stores the newest. A log whose last term and
index are both at least as high contains those entries. The term is the voter's current one, not the entry's: an entry
of term 5 that term 8 committed may be missing from a log that ends in term 6.

Without positions the only exact bound is the voters' durable commit index, which lags the acknowledged commits after
any crash under load. Harmless recoveries would be refused. `TestForcedRecoveryAfterACrashUnderLoadKeepsEveryNode` covers that.

A fenced node that keeps running cannot learn of the recovery, and a client may bring it a version from the new history.
No message can prevent that, so this one case uses a clock: 5 s after its last confirmed round, a gateway needs a new one
before it accepts a version. Indexes are dropped, because a builder may have read further than any replica that answered.

The test's first form emptied both divergent nodes and expected full health. With f = 1 they were two of a blob group's
three members, so the status rightly reported possible loss. The node's last message now says to look at the status first.

### Review (model-made)

A second model, which had not written the fence, read it and reproduced four defects. Each has a test in `internal/testing/healtest`.

| Defect | Fix |
|---|---|
| A recovery that only its coordinator had stored stopped all 4 other nodes of a healthy cluster when that node returned | A node stops only on the answer of a peer with a confirmed leader, and discards a recovery which that peer lacks. Nodes without a leader merge their sets of recoveries |
| A second recovery, on disk images from before the first, got the same cluster id, and a silent node answered from a dropped commit | Each recovery has a random id. Every recovery in only one of two sets must retain what the node has seen |
| The voter with the retained log crashed during the 5.5 s wait. The other was forced on its shorter log, and version 2 was used again on nodes that had passed the check | The forcing call carries the retained position, and a voter that reaches no such log refuses |
| A power cut shortly after a map change made a harmless recovery be refused for good, because the stored map had no position | Map responses carry a position, and the identity stores it with the map |

Ordering concurrent recoveries by id, with the loser's nodes switching over, was rejected on paper: forced voters could switch to the
id of an older recovery just before their election. A merged set only grows until a leader confirms one.

`TestRandomForcedRecoveries` was written after the first three fixes and found nothing more; it misses the fourth defect. It has 3 and 5 voters,
commits in flight at the crash, and reads, searches and watches on every node. Of 300 seeds (`-healtest.recoveryseeds 300`), 299 passed. In seed 255
the three divergent nodes, with f = 2, were a whole blob group, so its bundles were unavailable. The test ends such a run early, after it has
checked the answers against the outcomes (test-reviews.md). Such a node still holds retained data that nothing can extract. One run
of `quire cluster recover` on three real processes with TLS dropped a commit in 5.9 s, and the node that had seen it stopped with its message.

Two more limits remain, both from reading. A node that has seen a commit which an interrupted recovery would drop cannot connect to the nodes
that stored that recovery, so the operator must complete it. The map with which a node joins has no position, so a power cut within one
heartbeat of a join can still make a harmless recovery be refused while that node runs.

## A healthy status with a recovering voter

`TestFailedSync/nodes=3` failed in CI, and 4 more times in at most 180 repetitions. It restarts a voter, waits for a healthy status, and
fails the leader. The status relied on a heartbeat of the voter's previous process, which counts for 2 s. So the leader stopped before the
restarted voter was admitted, and by the rule above the two survivors then wait for the third. A scripted rolling restart could do the same.

| Option | Result |
|---|---|
| Report the recovery in heartbeats | Not built. The stale heartbeat precedes the restart |
| Wait for a new heartbeat of every member | Not built. It adds 200 to 500 ms to every status |
| The leader queries the other voters if it has found no other problem | Chosen. One round trip, or 1 s while a voter is silent but not yet down |

With the query, 320 of 320 repetitions passed. old-configurations.md extends the query to all nodes.
