# Tracing: the stages and nodes of one request

**Problem.** At full size, 18 ms of a commit's 37 passed between the gateway and the leader outside Raft, and histograms could not say which stage or node made the slowest 1% slow.

| Option | Verdict |
|---|---|
| Fields in `ReadRequest`, `CommitRequest` and the peers' messages | Rejected: a node of 0.6.0 refuses an unknown field from a client, each new method would need its own, and an error has no message to carry them |
| Every node exports to OpenTelemetry, and a collector joins the spans | Rejected: the benchmark would need a collector and equal clocks, and the slow request's own node could not log it |
| **A trailer on the request's frame, and a report before the reply's** | Chosen: any method is traced, also when it fails. The handshake says whether the server accepts it, so no cluster version is needed |

**Shared work.** A batch, a proposal and a log entry record into a `tracing.Group`, which copies each span to its traced members. The group of a batch ends with its quorum, so a straggling holder is charged to nobody.
The leader only stores two timestamps under the consensus mutex.

**Attribution.** Spans have no parents. Each instant belongs to the running span that ends first. That one rule gives nested spans their own time, charges the slower of two parallel calls only its excess,
and charges a hedge only if it wins. The stages add up to the request exactly. A tree with a critical path needed a derived context at each hook, and a special case for abandoned calls; it was not built.

**The two directions of a call.** Each connection takes its fastest recent call to be symmetric, and keeps that offset until a drift of 100 ppm could have made it worse than a new sample.
So a constant asymmetry is invisible, and the sum of both directions is exact. The reply includes the server's send queue and the wake-up of the caller.

**The log** samples one request of each method in 100 ms, so its cost is bounded by time and not by load. At 2,000 requests/s on a node, it sees one of the slowest 1% about every 10 s.

## Cost

Three nodes on a saturated shared machine, at 1,500 folder transactions/s. The servers' CPU time varied between 18 and 25 s in equal runs, so alternating the builds showed nothing:
24.7 and 18.2 s before, 22.3 and 25.0 s with tracing off, and 21.3, 24.4 and 23.4 s with every transaction traced. Two further runs failed on a full disk.
The table therefore has the share of the servers' profile samples in tracing and export, from one run of 20 s each. It omits the added garbage collection and socket bytes, and the client.

| Mode | Share of the servers' CPU |
|---|---|
| Off, with the default log | 0.5% |
| OTLP with a sampling ratio of 1% | 1.4% |
| `WithTrace` on every transaction | 4.0%, and 307 to 338 allocations for each commit, against 259 to 291 |

A new client traced every transaction against nodes of 0.6.0 without a failure, and got the stages `Read:call` and `Commit:call`. The client of 0.6.0 ran against the new nodes.

## What went wrong

- With one sampling interval for all methods, a transaction's read would take the sample from its commit. That was found by reading, while a test failed for another reason: a hedge had stored its slow bundle on a storage node.
- The writes of bundles detach their context, so the first traces ended at `gateway.bundle`, without the holder.
- The OTLP exporters link gRPC, whose debug page uses `text/template` and so stops the linker from removing unused methods: `quire` grew from 87 to 116 MB. Releases are built with the tag `grpcnotrace`, and `quire` then has 91 MB before stripping.
  A plain `go install` gives the larger binary.

**Not done.** `tracestate` is not passed through the framed protocol. The snapshot round that many reads share is one wait, without the stages inside it.
