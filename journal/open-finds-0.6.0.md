# Open finds, costs and checks of the fixes after 0.5.0

Model-made testers tried each group of fixes on real processes. [Known issues](../docs/known-issues.md) lists the open bugs that have an expected-failure test. Leads and gaps without one are here.

About one fix in three was broken by its first tester, often with a regression, and several of the corrections were broken again. Fixes that refuse more, or that guess, did so most.
The [batched revert](bugs/bug-L97-stopped-revert-loses-moved-objects.md) and the [wrong replicas](bugs/bug-L87-two-wrong-replicas.md) each gave a new find in every round.

## Open losses and wrong answers

| State | Ids |
|---|---|
| An attempt was built, and failed | L38, L97, KL8 |
| The entry argues that no fix is possible | L50, L66, L95, W24, W27, W29, W31, W86, SEC26, KL2, KL5 to KL7, KL11, KW7, KS3; without a test, KL14 and KW6 |
| **A fix is left to try.** It was not built, or was rejected for its cost | L86, L100, L140, KL12, W55, W80, W161, W163, W164, W175, W187, KW4, KS8; without a test, KS4, KW2 and KW10 |

The entries of L54, L101, L117, L132, SEC15, SEC17, SEC28, W25, W36, W37, W60, W73, W84 and W185 state a remainder that has no test. A model compiled these lists by searching the entries, and did not read each in full.

## Fixes without a later tester

H157's correction is its tester's own, and had no further one. KW6, KH7, KH22, W61 and W74 got no directed test on real processes, and neither did L101, W105 or L92 beside a commit in flight. L116, H131, H132, W160, W162, H160 and H162 were only read, or had their tests rerun.
L91, L117, C22, H96, H115, SEC27, the last correction of L95, and the smaller allowance of [many slow peers](bugs/bug-queued-requests-exceed-memory.md#many-slow-peers-kc5) ran only in the simulator or in unit tests.

## Unexplained runs and leads

- Five voters with one empty disk had no leader for over 48 s after a voter was paused during the automatic return. Its logs were lost, and [no rerun has shown it](bugs/bug-H60-resumption-without-a-slow-voter.md).
  With mixed releases, a return beside a damaged log took up to 67 s. One cluster was not healthy 150 s after an emptied disk and a resumption.
- A 6-minute run of the disk checker filled its disks and ended unhealthy. One run of a resumed replica gave only transport errors. Neither was examined.
- At four times the script's rate of puts, H37's slow transaction did not commit within 45 s in one of four runs. On starved nodes of 1 GiB, commits [twice stopped for 3 s](where-the-time-goes.md#pushes).
- Seen once each: `journal_truncated` after every store was quarantined and restored, which ten simulated variants did not show; 503 "the node is starting" right after `cluster init`;
  a refused replacement of a wrong replica after `remove --accept-data-loss`; a replacement at f = 0 after `drain --cancel` that did not finish.
- A failing disk did not block its replacement in seven simulated runs, whose fault may have been too mild.
- The voter model has no survey and no witnesses, and explores a resumption beside dormant voters with five voters only from one state.
- By reading, in storage: a collection keeps no progress across its timeout; a stale report that marks a repaired replica as lacking is trusted (L132);
  a correct replica that never received the difference record reports no unreadable ranges (L131); [a difference record after a reset](bugs/bug-H155-difference-record-after-a-reset.md) marks its replica as lacking.
- By reading, in history: a Go `Snapshot` of 0.5.0 still reads a half-restored state key by key; an S3 upload of 0.1.0 does not expire during a restore (H160); within the read window, `usage --at` and a new `ScanVersions`
  at a stated snapshot include erased versions; a page of `ScanVersions` that starts inside a key skips W163's check; an empty purge becomes a whole one if two retentions have the lowest version and the earliest time (L135).
- By reading, in backups: the log does not run while a follower lists all objects after an idle period (L140). That took 0.8 s for 800,000 objects, so from about 20 million a SIGTERM would exceed its 20 s.
- A resent batch of a revert reports that it wrote and deleted nothing. During a rolling upgrade, a search at one `min_version` had 21 hits, then 1, and 21 again, probably as its partition moved between the releases' extractors.
- [Spaced PDF text](bugs/bug-W175-spaced-and-stacked-pdf-letters.md) has gaps without a test: aligned codes of equal length, two spacings in one column, a spaced Latin word in Arabic text, and a column of digits that also matches as one number. CJK was not tried.
- Beside an unreadable only replica, the status names the step (H157), but an older line below it still says to wait for the repair.
- Go's `PutStream` refuses an empty tar member after an uncommitted `Upload`. That is [L78's check](bugs/bug-L78-empty-upload-after-conflict.md), and its error names `Put`.

Two regressions of L97's fix remain, since the loss that it prevents is worse: a batched revert of edited moves can fill a quota, and one at a quota is slow.

## Failed runs of CI

- On 53cda5b9, [a lock object outlasted its release](bugs/bug-CI14-canceled-renewal-outlasts-the-release.md).
- On 5cc062e8, [the fault tests hung](bugs/bug-CI13-mutex-stops-the-simulated-clock.md), after a run that had passed. On 8826077c, the README's command failed [in a test of leases](bugs/bug-H180-resend-of-a-decided-commit-waits-for-leases.md).
- Run on 657b456f: `TestOrderOfTheKeyFileSelectsNoKey` expected a valid token after a return to the old key, which [KS8's fix](bugs/bug-KS8-old-key-undoes-revocation.md) suspends. Its author had not run that suite.
- A run on 1e52d75c was stopped after its tests had passed, for the fix of `audit`.
- An earlier run failed in the linter, and another in [the race detector itself](bugs/bug-CI5-race-detector-crash.md).

## The record check

On b799679a, with history, S3, a follower and `resume`: three seeds on 3 nodes, two of three on 13 nodes with roles, and the flags that showed W50 were clean. The third seed on 13 nodes asked for a restore of a
version that the record shows was never assigned, and was not rerun. The checker was corrected for retentions that follow a restored version, and a second tester confirmed that this loosens nothing.

On 185756c3, with the same flags, two seeds on 13 nodes and one of two on 3 nodes were clean. In the other, two reverts wrote a key whose model expected no write. One upload had been put twice, so the two
objects differ in their write time, which a revert compares, as in 0.5.0, and the model omits. That is from reading the record; the checker was not corrected, and the seed was not rerun.

On 43b9bdf4 the checker was corrected for that write time, and that seed was clean. So were two of three new seeds on 3 nodes, and two of three on 13 nodes, partly on a RAM disk.
The load average reached 245. Four runs, the other two seeds and a first run of two clean ones, exceeded the checker's 90 s for a repair, a drain or a batched revert; the overload is the likely cause, but not proven.
One of them also found H106. Three runs failed in the checker or its setup. It now accepts the fence of an unfinished prefix restore in a backup without checking that one was running, which nobody else has reviewed.
On 0070c95a, all three runs found [purged writes in `audit`](bugs/bug-H95-purge-ends-download.md), and broke no other rule.
The rolling upgrade from 0.5.0 passed in 8 of 8 runs, on 43b9bdf4 and cbc72984.

On 5cc062e8 and d96ce802, eight of nine new seeds were clean. The ninth broke a rule that still expected no `moved_from` after a copy in place (W34); its record passes the corrected checker.
A tester found the exemption of a restore's fence too loose, and now allows the fence only within a recorded restore. Nobody has reviewed those two changes. The disk checker was clean with a retention, with and without its erasure pass.

On db3216e8, two seeds each on 3 and 13 nodes were clean, on a RAM disk. Of the 290 reproduction scripts, 288 passed, six of them as copies adapted to this release's refusals. KH19's failed, and so did [one of H19's](bugs/bug-H19-erasure-frees-no-space.md).
The rolling upgrade from 0.5.0 passed with H157's correction. Only CI14's fix changed the product after that.

On c284804d, the reproduction scripts gave the expected result, apart from KH19's and six that stop at a refusal of this release. Adapted copies of five of those passed.

## What the fixes cost the folder transaction

6a3ca9fc and e5da5b4a alternately on one otherwise idle 32-core machine: `scripts/benchmark.sh` with three nodes and 500,000 objects of 256 bytes, 20 s at 15,000/s and 12 s with 512 clients. No transaction or audit failed.

| | 6a3ca9fc | e5da5b4a |
|---|---|---|
| p99 at 15,000/s, ms | 58, 16, 15 | 15, 14, 505 |
| Server CPU per commit at that rate, µs | 637, 522, 513 | 542, 520, 538 |
| Commits/s with 512 clients | 24,949, 37,574, 38,660 | 33,134, 37,933, 12,318 |

In the last new run the machine's processors waited 153 s for their host, against at most 5 s in the others. The other runs differ less between the commits than among themselves. Retentions and collections were not measured.
A later series against db9c2adf kept only the servers' count of commits with 512 clients: 25,086, 36,603 and 38,946 a second for 6a3ca9fc, and 33,363, 35,084 and 39,295 for the new build. Its p99 was not recorded.

6a3ca9fc and cc910f9b in the same way, with 2 million objects. No transaction or audit failed.

| | 6a3ca9fc | cc910f9b |
|---|---|---|
| Seconds that the processors waited for their host | 1, 3, 48 | 3, 356, 48 |
| p99 at 15,000/s, ms | 42, 16, 24 | 17, 4,882 at 12,197/s, 258 |
| Server CPU per commit at that rate, µs | 623, 563, 633 | 586, 761, 675 |
| Commits/s with 512 clients | 27,014, 37,461, 28,278 | 34,287, 21,602, 35,240 |
| Server CPU per commit with those, µs | 539, 448, 482 | 491, 522, 463 |

The closed loop shows no cost. The two high p99s of the new build came with a starved host, but the third pair had equal waits, so these runs do not exclude a worse tail.

6a3ca9fc and db3216e8 in the same way, with 500,000 objects of 2,048 bytes. No transaction or audit failed, and neither the rate nor the tail shows a cost.

| | 6a3ca9fc | db3216e8 |
|---|---|---|
| Seconds that the processors waited for their host | 49, 10, 3 | 9, 7, 1 |
| p99 at 15,000/s, ms | 234, 18, 18 | 18, 18, 17 |
| Server CPU per commit at that rate, µs | 683, 612, 561 | 590, 596, 547 |
| Commits/s with 512 clients | 22,285, 32,307, 33,906 | 30,150, 35,009, 36,190 |

With one empty disk, five voters return in 8.6 s instead of 2.2 s.
