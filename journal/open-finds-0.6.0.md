# Open finds, costs and checks of the fixes after 0.5.0

Model-made testers tried each group of fixes on real processes. The README lists the open bugs that have an expected-failure test. Those without one are here. Causes are from reading.

About one fix in three was broken by its first tester, often with a regression, and several of the corrections were broken again. Fixes that refuse more, or that guess, did so most.

## Finds

| Trigger and effect | Cause, and a suggested fix |
|---|---|
| A quarantined store is neither restored nor kept after `cluster recover`, and not restored after a resumption if it has unproven versions | [H62](bug-H62-resumption-abandons-quarantine.md) |
| On a node of 0.5.0, a get beside the delete of an undeleted version states an id that no version has, in 80 of 600 rounds | That node returns an erased write without its promotion. `findVersionID` could derive the id from the object that it has read |
| A purge ends the download of a version that was replaced over a read window ago | Such a version cannot be pinned |
| KH14: text searches wait for a restarted partition's documents | Only the status reports it |
| KC5: slow peers and chosen ids take memory outside the budget | [Analysed](bug-KH16-limits-of-range-leases.md); no fix was tried |
| Go's `PutStream` refuses an empty tar member after an uncommitted `Upload`, and cannot take `ExpectSize(0)` | [L78's check](bug-L78-empty-upload-after-conflict.md); seen once |

## Fixes without a later tester

L87 and W85, H61, H62, W61, H79, W83, the last changes to word boundaries, and the corrections of the recorded cluster key and of an erasure's audit record.
KW6, KW8, KS4, KL14, L82, W74, H77, H78, H85, H86, KH7 and KH22 ran only in the simulator or in unit tests.

## Unexplained runs and leads

- Five voters with one empty disk had no leader for over 48 s after a voter was paused during the automatic return. Its logs were lost, and [no rerun has shown it](bug-H60-resumption-without-a-slow-voter.md).
  With mixed releases, a return beside a damaged log took up to 67 s.
- A 6-minute run of the disk checker filled its disks and ended unhealthy. One run of a resumed replica gave only transport errors. Neither was examined.
- At four times the script's rate of puts, H37's slow transaction did not commit within 45 s in one of four runs. A prefix restore that was paused for 13 s exited with "no progress" in one of two.
- Three restores reported slightly lower `history_bytes` than their sources. A restore seems to drop history that an outage had extended.
- Text search misses words with hidden text inside, a mail after an HTML comment or a line of 600 bytes, and words after color codes in HTML. Each was seen once.
- The voter model was not extended to the changed rules for dormant and damaged voters.
- By reading, in backups: a follower with `--keep 1` may prune the only copy of a reverted history; a late DELETE of `manifest.V` has no removal record; a slower second run of a whole restore may leave hidden bodies;
  a prune may remove a `last-outcomes.V` that a later snapshot without changes needs; tokens that a restore imports skip the memory check.
- By reading, elsewhere: `ExportHorizons` is one unbounded message, and versioning rules have no limit; an idle cluster may keep a quota reservation; a root lease may block revocations; a failing disk can block its replacement;
  an aborted commit keeps a purged segment on an idle cluster; about 11 MB of anonymous headers evict the handshakes of a 1 GiB node.

## The record check

On b799679a, with history, S3, a follower and `resume`: three seeds on 3 nodes, two of three on 13 nodes with roles, and the flags that showed W50 were clean. The third seed on 13 nodes asked for a restore of a
version that the record shows was never assigned, and was not rerun. The checker was corrected for retentions that follow a restored version, and a second tester confirmed that this loosens nothing.

On 185756c3, with the same flags, two seeds on 13 nodes and one of two on 3 nodes were clean. In the other, two reverts wrote a key whose model expected no write. One upload had been put twice, so the two
objects differ in their write time, which a revert compares, as in 0.5.0, and the model omits. That is from reading the record; the checker was not corrected, and the seed was not rerun.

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
