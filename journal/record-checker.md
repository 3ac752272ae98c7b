# The second record checker is part of the project

**Problem.** The model-made checker of [the promises](promise-check.md) lived outside the repository, so each release lost its corrections. It also passed without evaluating a rule: one failed call skipped `admin_log`,
and a failed status hid the version gaps from the rules that need them.

| Location | Verdict |
|---|---|
| A module of its own | Rejected. It needs a second `go.sum`, and a change of the client would break it unnoticed until CI |
| **`internal/testing/promisecheck`** | Every `go vet ./...` compiles it. `TestPromiseCheckImportsOnlyPublicPackages` keeps it apart from the server |

**Skipped rules.** Retrying the one call would have fixed one rule. The checker now counts evaluations where it compares. The flags say which rules must have one, and a missing one violates `rule_skipped`.
The report names the other rules without any, with the reason. Rules that share a comparison share a count, such as `read_set` and `serializable`. Those that the recorder decides alone, such as `process_exit`, have none.

**Changes for 0.7.0.** A batched revert goes into a new directory. A refusal is accepted if it names an overlapping, later purge, except for readers that took their own snapshot, and open watches. A new watch must have no purged write.
A restart beside a dead voter no longer excuses `cluster resume`. `-coding-delay` turns on erasure coding, and requires coded bytes. [A review](test-reviews.md) added the exception of unpinned readers.

**Runs**, on one machine with 32 cores at a load average of up to 86. None had a violation.

| Seed | Build | Nodes | Faults | Records, commits |
|---|---|---|---|---|
| 8101 | 297c1333 | 3, with history, S3 and a following backup | 7 of the default kinds | 152,479, 16,012 |
| 8102 | That with the checks of purged names | 13 with roles, f = 2, history, S3 | 17 of the default kinds | 167,225, 17,929 |
| 8103 | d594042d | As 8101 | 10 of the default kinds | 172,855, 19,242 |
| 8104 | ec2afe9b | As 8102, with backups | 13 of the default kinds | 205,343, 23,925 |
| 8105 | ec2afe9b | 3 | 4 restarts beside a dead voter, without `cluster resume` | 69,271, 9,913 |
| 8106 | 13533311 | 12, with history; 91% of the body bytes coded at the end | 13 of the default kinds | 126,262, 15,577 |
| 8107 | ca855738 | 13 with roles, f = 2, TLS | 8: lasting kills, pauses and cuts and a rolling restart, with strict probes | 178,156, 25,285 |

In the record of 8102, all 48 applicable corruptions were detected. In 8104 the cluster was healthy only 39 s after a pause of two nodes for 35 s, and in 8102 after 12 s; that was not examined.
No run lasted the 5 minutes after which replicas erase rows.
