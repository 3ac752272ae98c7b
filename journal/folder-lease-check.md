# Check of folder leases and absence checks

A model that wrote none of 49900a84 read it, and ran it as real processes on one shared machine, at a load average of 40 to 110 on 32 cores.
The [review of its tests](test-reviews.md) is separate.

## Answers

32 workers listed one of 10 folders and moved its files onto 80 names, each with a marker key. A quarter had a deadline below 60 ms, and some stalled
in their function. Recursive copies and deletes took range leases beside them. The checker replayed the markers in version order. It compared every listing, move,
refusal and acknowledged version with that model. Some workers ran the client of 0.6.0. Every few seconds, replicas were paused or cut off from the voters,
a gateway was paused, or the leader was paused or killed.

| Run | Acknowledged commits | Violations |
|---|---|---|
| Nine nodes with roles, 80 s | 18,590 | 0 |
| The same on a later commit, 120 s, also checking each `already_exists` | 41,747 | 0 |
| Four more of those, 150 to 200 s | 155,982 | 0 |
| Three nodes, 70 s, with that check | 25,427 | 0 |
| Three nodes: from 0.6.0 to this build, back, forward, `finalize-upgrade`, then faults | 30,812 | 0 |
| The same with nine nodes | 31,142 | 0 |
| Control: the defect `trust_absence_at_old_version`, 40 s | 29,844 | 53 |

In the run of 120 s, one storage process had exited by the end. No log had a panic or an error line, and its exit code was not kept. The four further runs did not repeat that.

The record checker of 0.6.0 found nothing in 10,734 commits across six runs of `cluster recover`, two of which dropped commits. With roles, purges and restores
it reported two rules in 33,220 commits. One was the refusal of a batched revert. The other was 283 refusals of old reads, and the five that it printed name a purge.
This release makes both refusals on purpose. The race detector reported nothing in `lease`, `sequencer` and the gateway's tests of turns and leases.

## Waiting and overload

- [Callers that give up stop a hot folder](bugs/bug-abandoned-waiters-stop-a-folder.md).
- **HTTP callers that read and then commit collapse**, as in 0.6.0. Three nodes with one processor each served 400 transactions/s, with a timeout of 250 ms, immediate retries and up to 2,000 pending.
  After a pause of 3 s they committed about 1 to 10 a second to the end, with or without turns, and a second tenant got between 2% and 80% of its 20. No call was refused.
  Blind commits from the same generator recovered in 3 s. So did these transactions with 600 pending, or with a timeout of 1 s. A first guess, that abandoned waiters cause it, was wrong: their fix changed nothing.
- With roles, 4,000 such transactions/s and a timeout of 10 s, this build served the whole rate after the pause, and 0.6.0 two thirds.
- **Queued folders cost more than before.** 6,000 Go callers with deadlines of 2 s listed 200 folders of 600 entries, through two gateways. Each node had one processor. A second tenant kept its rate, apart from single seconds.

| Build | Commits/s in each run | Listings at replicas for each commit | CPU of a gateway |
|---|---|---|---|
| 0.6.0 | 3,000, 3,900, 3,700 | | 26 to 30% |
| e3e707ca, before the change | 3,200 | 1.0 | 26% |
| With leases | 1,650, 1,400, 2,050, and 2,000 falling to 550 | 3.6 | 56 to 83% |
| With leases, without `readEarly` | 2,300 | 1.2 | 71% |

`readEarly` lists the folder also for a caller that then queues or is refused. Each poll of a waiter also joins a read round: there were 5.7 for each commit.

- The protection of a first attempt follows one mean for all tenants. In a simulation, a function of 100 ms beside a writer took 32 attempts for 30 commits, and 60 beside ten fast loops of another tenant. It took 60 in both cases before.
- In a simulation with one replica cut off from the voters, the longest transaction of a hot folder fell from 3.8 s to 0.19 s.
