# Open finds, costs and checks of the first fixes after 0.5.0

Model-made testers tried each group of fixes on real processes. What they found and nobody has fixed yet is here, without expected-failure tests. Causes are from reading.

## Finds

W55 and H45 are regressions of [L38's fix](bug-L38-versions-assigned-twice.md), which made a return without a voter a forced recovery. It stays, since the old bug gave two listings at one version.

| Id | Trigger and effect | Cause, and a suggested fix |
|---|---|---|
| W55 | A voter of 0.5.0 is elected after an automatic return. The last acknowledged versions are refused until a voter of this release leads. It showed in three consecutive automatic returns of a mixed cluster | [The rest is fixed](bug-W55-mixed-resume-refuses-versions.md). That leader accepts no request to hand over |
| H45 | After any such return, `backup --keep` spares every earlier snapshot, with a warning | `isOwnVersion` takes each version gap for another history. Store in the manifest whether the cluster accepts the version |

## Unexplained runs and leads

- Five voters with one empty disk had no leader for over 48 s after a voter was paused during the automatic return. Its logs were lost, and [no rerun has shown it](bug-H60-resumption-without-a-slow-voter.md).
- A 6-minute run of the disk checker filled its disks and ended unhealthy. One run of a resumed replica gave only transport errors. Neither was examined.
- With one node of 0.5.0 in the cluster, L45 still showed through a new S3 gateway, in one run.
- By reading: a follower that resumes from a snapshot without a commit mark may join a reverted history; a wider retention from before `finalize-upgrade` is not inherited when a lifecycle is later shortened;
  tokens that a restore imports skip the memory check; a panic in an index builder ends the node; about 11 MB of anonymous headers evict the handshakes of a 1 GiB node.

## The record check

On b799679a, with history, S3, a follower and `resume`: three seeds on 3 nodes, two of three on 13 nodes with roles, and the flags that showed W50 were clean. The third seed on 13 nodes asked for a restore of a
version that the record shows was never assigned, and was not rerun. The checker was corrected for retentions that follow a restored version, and a second tester confirmed that this loosens nothing.

## What the fixes cost the folder transaction

6a3ca9fc and e5da5b4a alternately on one otherwise idle 32-core machine: `scripts/benchmark.sh` with three nodes and 500,000 objects of 256 bytes, 20 s at 15,000/s and 12 s with 512 clients. No transaction or audit failed.

| | 6a3ca9fc | e5da5b4a |
|---|---|---|
| p99 at 15,000/s, ms | 58, 16, 15 | 15, 14, 505 |
| Server CPU per commit at that rate, µs | 637, 522, 513 | 542, 520, 538 |
| Commits/s with 512 clients | 24,949, 37,574, 38,660 | 33,134, 37,933, 12,318 |

In the last new run the machine's processors waited 153 s for their host, against at most 5 s in the others. The other runs differ less between the commits than among themselves. Retentions and collections were not measured.
With one empty disk, five voters return in 8.6 s instead of 2.2 s.
