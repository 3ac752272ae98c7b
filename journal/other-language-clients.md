# Python and TypeScript clients: the Go client's safety, without its scheduling

A program in another language had to write its own ids, resends and guard version. The examples of the HTTP API have no guard, so their late commit can replace a newer write of a key that they did not read.

| Question | Choice | Rejected |
|---|---|---|
| Protocol | Unary Connect with binary messages, over HTTP/1.1 | The framed protocol would be written three times |
| Python library | `protobuf` and `httpx`. A unary call is one POST, and its path comes from the generated descriptors | `connectrpc` could not be installed for testing. It would replace only `_transport.py` |
| Failover | One attempt at a time, with a timeout of 3 s that doubles | Hedges need threads or cancellation in Python. The cost: 3.3 s instead of 0.05 s in the test with an unresponsive node |
| Cluster id, lineage, discovery | One `GetEndpoints` before a node's first use, after its failure, and every 30 s | A background task |
| Reads after writes | Refused | An overlay is large. Returning the snapshot's value would be a silent wrong answer |
| Abandoned commits | Overlapping ones are resolved before a commit | Resolving all [stalled a busy client](bugs/bug-H31-clients-stall-after-outage.md) |
| Contention | Backoff. A guarded resend returns the ticket and group that it was given | Turns and leases were being redesigned. They [came later](turns-of-other-clients.md) |
| Concurrent first reads | The first response fixes the version, and a read that got another one is repeated | Taking the snapshot first costs every transaction a round trip |

**A wrong guess.** npm 11.19 parses `#path:clients/typescript` in a git URL and reads that manifest, but drops the path when it resolves the commit, so the installation fails.
The repository's root therefore has a small `package.json`, and `scripts/check-clients.sh` compares its dependencies and its output with those of the real package.

## The conformance suite

Scenarios are written once, in Go. Each language has a driver process that runs a transaction function from a list of steps. A `pause` step returns control to the test,
which then writes a conflicting key or switches a TCP proxy to drop responses or hold requests. So each fault occurs at a known statement, under TLS, for both protocols.

Four defects were planted in both new clients, and the suite found all eight:

| Defect | Failing scenario |
|---|---|
| No guard version | `LateCommit` |
| Abandoned commits are not resolved | `LateCommitAfterOwnDelete` |
| A request without a response counts as having no effect | `UnknownOutcome` |
| No read set | `Conflicts` |

An interceptor decodes both protocols and forwards each call to a real node, so that a scenario can replace single responses. The [bugs of the Go client](#the-go-clients-bugs) are scenarios too.

## The Go client's bugs

| Bug | Scenario | Python and TypeScript when the scenario was added |
|---|---|---|
| [Late writes](bugs/bug-L28-late-write-of-the-go-client.md), also [of a read key](bugs/bug-late-write-of-a-read-key.md) | `LateCommit`, `LateCommitAfterOwnDelete` | Passed |
| [A refused resend](bugs/bug-W5-resend-refused.md), [unknown effects](bugs/bug-W6-unknown-effects.md) | `RefusalAfterLostResponse`, `UnknownOutcome` | Passed |
| [An old disk image](bugs/bug-L24-image-from-before-growth.md) | `OldDiskImage` | Passed |
| [Endpoints of two clusters](bugs/bug-endpoints-of-two-clusters.md) | `SeedsOfTwoClusters` | Passed |
| [A stale first attempt](bugs/bug-W10-stale-attempt.md) | `Conflicts`, `OwnWrites` | Passed |
| [Many unknown outcomes](bugs/bug-unresolved-commits-collapse.md) | `ManyUnknownOutcomes` | [H31](bugs/bug-H31-clients-stall-after-outage.md) |
| [Late pins](bugs/bug-H9-late-and-refused-pins.md), [a pin after `Close`](bugs/bug-closed-snapshot-keeps-its-pin.md), [slow transfers](bugs/bug-H10-slow-transfers-time-out.md) | `SlowListing`, `SlowDownload`, `SlowSource`, `SlowLink`, `SlowCommitRequest` | [H32](bugs/bug-H32-advancing-transfers-expire.md) |
| [Failover gaps](bugs/bug-H15-failover-gaps.md) | `IsolatedNodeBehindBalancer`, `SeveralSilentNodes`, `ForeignNode` | [H33](bugs/bug-H33-clients-fail-beside-minority.md), [L64](bugs/bug-L64-client-in-another-cluster.md) |
| [Reads above a node's memory](bugs/bug-backup-read-too-large.md) | `PageAboveNodeMemory` | [H34](bugs/bug-H34-client-refusals.md) |
| [Large watch events](bugs/bug-H11-large-watch-events-and-grpc-replies.md) | `PagedResponses` | Passed |

The others concern what these clients lack: turns, leases, hedges, an overlay, hidden keys, administration and a custom dialer. `Restore` and `KeyRotation` keep transactions open across those operations, and found nothing.
