# Open finds, costs and checks of the fixes after 0.5.0

Model-made testers tried each group of fixes on real processes. The README lists the open bugs that have an expected-failure test. Leads and gaps without one are here.

About one fix in three was broken by its first tester, often with a regression, and several of the corrections were broken again. Fixes that refuse more, or that guess, did so most.
The [batched revert](bug-L97-stopped-revert-loses-moved-objects.md) and the [wrong replicas](bug-L87-two-wrong-replicas.md) each gave a new find in every round.

## Fixes without a later tester

L125, the last corrections of H95, L95, L97 and L100, H116's second part, and C24's and W73's corrections. L116, H131 and H132 were only read. KW6, KH7, KH22, W61 and W74 got no directed test on real processes, and neither did L101, W105 or L92 beside a commit in flight.
L91, L117, C22, H96, H115 and SEC27 ran only in the simulator or in unit tests.

## Unexplained runs and leads

- Five voters with one empty disk had no leader for over 48 s after a voter was paused during the automatic return. Its logs were lost, and [no rerun has shown it](bug-H60-resumption-without-a-slow-voter.md).
  With mixed releases, a return beside a damaged log took up to 67 s. One cluster was not healthy 150 s after an emptied disk and a resumption.
- A 6-minute run of the disk checker filled its disks and ended unhealthy. One run of a resumed replica gave only transport errors. Neither was examined.
- At four times the script's rate of puts, H37's slow transaction did not commit within 45 s in one of four runs. On starved nodes of 1 GiB, commits [twice stopped for 3 s](where-the-time-goes.md#pushes).
- Seen once each: `journal_truncated` after every store was quarantined and restored, which ten simulated variants did not show; 503 "the node is starting" right after `cluster init`;
  a refused replacement of a wrong replica after `remove --accept-data-loss`; a replacement at f = 0 after `drain --cancel` that did not finish.
- A failing disk did not block its replacement in seven simulated runs, whose fault may have been too mild.
- The voter model has no survey and no witnesses, explores a resumption beside a dormant voter only with three voters, and lacks L117's change.
- By reading, in storage: a restarted dormant voter with the most recent log counts every other dormant voter (L117); a store stays quarantined if the node's set of recoveries is replaced (H132);
  an empty quarantined store that stays unreadable blocks a rewind (H131); a `shard.rewound` that a crash left can survive the emptying of the directory; a collection keeps no progress across its timeout.
- By reading, in history and backups: a Go `Snapshot` of 0.5.0 still reads a half-restored state key by key; one tenant's unfinished restore may delay the expiry of everyone's S3 uploads and date records;
  a retention on a versioned bucket may inherit and keep history from before the versioning; the sync recipe does not reload if its version is above a restored cluster's; the console reads only one page of versions when it looks for the last object.
- By reading, elsewhere: tokens of 0.4.0 without a key fingerprint, and those of the next key during a rotation, are not suspended after a restart with another key; a recursive move to the empty prefix does not check that the derived keys are visible.
- By reading: `acceptTimeJumps` drops a restore's outages on a node whose map predates the finalization; a difference record that arrives just after a reset marks that replica as lacking until the next collection;
  a correct replica with a damaged range does not hold the feed floor (L125).
- Text extraction misses most words of upright vertical text from Chromium, in Cyrillic or with letter spacing, and of stacked Hebrew from Calc, although the file is `indexed`. That was seen outside a node, and has no test.
- An HTML file of 14 MB that is dense in subscripts is now `partial`; 19 MB passed before the phrase breaks.
- Nodes with `--role voter` held bundles with inline bodies in one run, although the manual says that they hold no data.
- Go's `PutStream` refuses an empty tar member after an uncommitted `Upload`. That is [L78's check](bug-L78-empty-upload-after-conflict.md), and its error names `Put`.

Two regressions of L97's fix remain, since the loss that it prevents is worse: a batched revert of edited moves can fill a quota, and one at a quota is slow.

## Failed runs of CI

- Run on 657b456f: `TestOrderOfTheKeyFileSelectsNoKey` expected a valid token after a return to the old key, which [KS8's fix](bug-KS8-old-key-undoes-revocation.md) suspends. Its author had not run that suite.
- A run on 1e52d75c was stopped after its tests had passed, for the fix of `audit`.
- An earlier run failed in the linter, and another in [the race detector itself](bug-CI5-race-detector-crash.md).

## The record check

On b799679a, with history, S3, a follower and `resume`: three seeds on 3 nodes, two of three on 13 nodes with roles, and the flags that showed W50 were clean. The third seed on 13 nodes asked for a restore of a
version that the record shows was never assigned, and was not rerun. The checker was corrected for retentions that follow a restored version, and a second tester confirmed that this loosens nothing.

On 185756c3, with the same flags, two seeds on 13 nodes and one of two on 3 nodes were clean. In the other, two reverts wrote a key whose model expected no write. One upload had been put twice, so the two
objects differ in their write time, which a revert compares, as in 0.5.0, and the model omits. That is from reading the record; the checker was not corrected, and the seed was not rerun.

On 43b9bdf4 the checker was corrected for that write time, and that seed was clean. So were two of three new seeds on 3 nodes, and two of three on 13 nodes, partly on a RAM disk.
The load average reached 245. Four runs, the other two seeds and a first run of two clean ones, exceeded the checker's 90 s for a repair, a drain or a batched revert; the overload is the likely cause, but not proven.
One of them also found H106. Three runs failed in the checker or its setup. It now accepts the fence of an unfinished prefix restore in a backup without checking that one was running, which nobody else has reviewed.
On 0070c95a, all three runs found [purged writes in `audit`](bug-H95-purge-ends-download.md), and broke no other rule.
The rolling upgrade from 0.5.0 passed in 8 of 8 runs, on 43b9bdf4 and cbc72984.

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

With one empty disk, five voters return in 8.6 s instead of 2.2 s.
