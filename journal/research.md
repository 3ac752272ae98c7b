# Research: consensus-ordered optimistic certification

Clients read at a snapshot and buffer writes; one ordered stream of small records decides commit or abort; the data
travels apart. The question before designing was which parts of that pattern have been proven, and where others failed.

## Sources opened

| Source | Finding | Consequence for Quire |
|---|---|---|
| FoundationDB wiki, "Transaction Commit Path", and its architecture page (excerpts) | The client caches mutations and builds read and write conflict sets. A commit proxy batches requests. The proxies, resolvers and logs are one unit: if any fails, all are recruited again. | The same client model and batching. But every voter certifies, so a new leader already has the conflict history and failover is only an election. |
| FoundationDB, `design/idempotency_ids.md` (whole) | Non-idempotent retries are called the biggest trap for users. Writing an id as an ordinary key cost 30% of throughput (19,715 to 13,831/s); combining ids per batch cost 1%. The read snapshot bounds the search for an id. An in-flight commit is fenced by committing a conflicting dummy. | Ids are on by default and live in the certifier, not in the key space. A generated id embeds its snapshot, so a fresh id needs no disk lookup. Resolving logs an abort, which is the fence. |
| Narwhal and Tusk, arXiv 2105.11827 (abstract), and two descriptions of it | Dissemination is separated from ordering: batches are made available first, and consensus orders their hashes. | A bundle has f+1 synced copies before its record is proposed. With crash faults only, no availability certificate is needed: the gateway's word suffices. |
| TigerBeetle, "Recovering", and its issue 2767 (excerpts) | A reformatted replica forgets its promises. With a lagging replica it forms a majority that drops an acknowledged operation. The fix was a separate recovery command. | An empty disk is always a new member, and every restarted voter recovers before it votes ([voter-recovery.md](voter-recovery.md)). No operator has to choose the right command. |

## Second-hand findings

These come from the model-written survey that preceded the design. Their sources were not opened again.

- A store with this very pattern rewrote its whole certifier state on each apply, hashed its keys and so could check
  ranges only coarsely, and rebuilt an index through its incremental path at 504 objects/s. So: keep keys ordered,
  never walk the whole state, and give rebuilds a bulk path.
- MySQL Group Replication stalled commits while it collected certification history in bulk. So: trim incrementally.
- A reader that merges many journals stalls whenever one pauses. So: one order, and any replica can serve a journal.
- A file system on an optimistic store failed renames in a hot directory after 50 retries. So: retries need fairness.
- Random triples of 300 nodes lose data far more often than a few fixed ones. So: few blob groups per node.

## Arithmetic that shaped the design

- 13 written keys per commit at 25,000/s make 9.75 million keys in a 30 s conflict window.
- A 15-minute outage is 292 million key changes, five times the object count: comparing with a snapshot beats replay.
- 150,000 files move each second, so a move must not touch a body, in the store or in the text index.
- The development machine's disk writes 236 MB/s (`dd`, 2 GB, `conv=fdatasync`). Three nodes share it, so 30,000
  commits/s leave 7.9 KB per commit for all copies of the log, bundles, journals and checkpoints together.
