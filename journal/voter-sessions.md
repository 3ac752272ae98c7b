# Sessions: a restart on the same kernel beside a dead voter

## Problem

By the [recovery rule](voter-recovery.md), every restart and every pause of over 5 s may be an old image. With one of three voters dead and not yet [dormant](bugs/bug-H1-dead-voter-and-restart.md),
a restart of another left two intact voters without a leader (KH2). Real processes of 0.6.0 committed nothing in 15 s, until the third returned.

A voter that has forgotten nothing is an ordinary Raft node. So the question is what proves that.

## Options

| Option | Verdict |
|---|---|
| A record of the synced position in shared memory | [Rejected before](inherent-limits-rechecked.md). The volume runs on another host, is reverted, and matches the stale record. The model loses in 10 steps (`skipsRevocation`) |
| Also, every other voter stores each incarnation before its admission | The first plan. The restart beside a dead voter is itself such an admission, and five voters could admit nobody beside one dead |
| Also, an id that lasts across proven restarts, which every other admission revokes in a quorum | Chosen. The queries and heartbeats of the existing rule carry it, so no admission waits longer than before |
| A boot id in the record | Not needed: the node checks that the directory is a tmpfs, which no reboot survives |

A machine snapshot reverts the record with the disk. 0.6.0 survives that, so the rule had to as well.

| Option | Verdict |
|---|---|
| The peer remembers the highest write count that it has heard | Needed, and not enough: the peer may have been cut off while the voter committed with the third |
| Compare the two kernels' clocks | Rejected on paper. It misses a hypervisor that advances the clock, if the process was stopped in the snapshot |
| The record names the only peer that may confirm it | Rejected on paper. If two voters die at once, it names the dead one half of the time |
| A confirmation expires after T, and the voter waits for T | Rejected on paper. T is both the outage and the longest allowed restart |
| The peer verifies at least every 5 s that its count is complete | Chosen |

## The rule

1. After each sync and before its acknowledgements, the writer stores the session id, a write count, the term and the last position in `/dev/shm`.
2. A start continues the session if the undamaged log has that term and exactly that entry. A pause continues it too, unless a peer's clock exposes a revert.
3. A recovery query claims the session and count. Each receiver revokes any other session of that node, and one with a higher count. A leader forwards the claim in the heartbeats that confirm it.
4. Voters query each other once a second, and keep in memory the sessions of those that have recovered. An entry expires after 5 s, unless the voter answered, or was found stopped,
   or so many others were found stopped that it had no quorum without the observer. "Stopped" is a refused connection, or an answer of its process that no voter runs. A new configuration, a restart and a suspend clear all entries.
5. The voter is admitted if it and the recovered voters that confirm its claim are a quorum of the active voters, in one committed configuration. It adopts the term and floor of the answers as before.

Steps 1 to 3 and 5 protect against disk images, without a clock. Step 4's expiry matters only for machine snapshots. Entries are kept only at cluster version 7, since a leader of 0.6.0 forwards no claim.
A query of 0.6.0 has no claim, and revokes everything. So a rollback needs no handling, and the data directory has no new format.

## The model

Both models gained two hosts for each voter, and restarts on either with any image. They have no clocks, so step 4's expiry has only tests and planted defects.

| Bounds | Terms | Restarts | States | Violation |
|---|---|---|---|---|
| 3 voters | 3 | 3 | 8,556,545 | None |
| 3 voters, damaged logs | 2 | 3 | 1,296,711 | None |
| Growth from 1; shrinking to 1 | 2 | 2 | 152,659; 111,728 | None |
| A dormancy and its end | 2 | 2 | 1,357,272 | None |
| One of 3 replaced | 2 | 2 | 28,869,744 | None |
| A resumption | 3 | 2 | 18,888,702 | None |
| 5 voters | 2 | 2 | 53,978,831 | None |

The last three rows need `-consensus.hugemodel` too, and ran once.

| Part removed | Counterexample |
|---|---|
| The record | A wins a term, is reverted, and wins it again |
| The revocation | The same, with the term won on the other host |
| The claim in heartbeats | The leader admits B on another host and commits with it. B is reverted, and C still confirms the old session |
| No dormant confirmer; one configuration | A commit is replaced; a term has two leaders |

**The model refuted the first design twice.** A sole voter was a quorum by itself, and so skipped the wait for its seeds: two leaders in 9 steps. And a dormant voter, which admissions skip, kept a stale session
until its dormancy had ended, and then confirmed an image from the later session: a lost commit in 14 steps. That is why a new configuration clears the entries. A third trace was the model's own error:
its admission did not share a resumption, which the cluster id of a connection enforces.

## Results

Three real processes, one run each, on a busy machine. The leader is killed first, and the time runs from the other voter's return to the next commit.

| The other voter | Result |
|---|---|
| SIGKILL; SIGTERM; killed together with the leader | 0.43 s; 0.31 s; 0.09 s |
| Down for 20 s; started on a copy of its directory | 0.27 s; 0.04 s |
| Killed while the leader is stopped by SIGSTOP instead | 0.30 s |
| SIGSTOP for 7 s | 0.33 s |
| Killed after an upgrade from 0.6.0, a rollback, another upgrade and its finalization | 0.24 s |
| An old image on the same kernel | No commit in 15 s, and a warning. 0.24 s after the third voter's return |
| Ran with another tmpfs, and returned on the image that matches its first record | No commit in 15 s. 0.32 s after the third voter's return |

The record costs one `pwrite` for each sync: 1.1 to 1.2 µs and no allocation (`BenchmarkSessionRecord`).

## What still waits

- A reboot, a move, or a container with a new `/dev/shm`: there is no record. A directory of another user, or with access for others, is not used.
- Both survivors restart at once: neither has an entry. The same holds for about a second after a new session or configuration.
  Entries in the record would be safe against disk images, but would lose step 4.
- A pause beside a voter whose host is silent, and a restart of over 5 s beside one if a proxy or firewall hides the refusals. The survivor cannot tell those from its own isolation.
- KH3, a dormant voter that returns after another has died. No evidence about the two that run can help: the danger is a later image from the dormancy beside the dead voter, which then skip the third by right.
- KH1, KH4 and KH5 begin with a restart of all voters, so nobody can confirm a session.

## What it gives up

0.6.0 could miss a revert to a machine snapshot by under 6 s. Now it can also miss a later revert to a snapshot that was taken in the last seconds before both the voter and its partner stopped, since the work that it discards is as short.
And a firewall that answers with resets counts as a stopped voter. A loss then needs a machine snapshot, a survivor behind that firewall for all the discarded time, and the death of the third voter.
