# Python and TypeScript clients: the Go client's safety, without its scheduling

A program in another language had to write its own ids, resends and guard version. The examples of the HTTP API have no guard, so their late commit can replace a newer write of a key that they did not read.

| Question | Choice | Rejected |
|---|---|---|
| Protocol | Unary Connect with binary messages, over HTTP/1.1 | The framed protocol would be written three times |
| Python library | `protobuf` and `httpx`. A unary call is one POST, and its path comes from the generated descriptors | `connectrpc` could not be installed for testing. It would replace only `_transport.py` |
| Failover | One attempt at a time, with a timeout of 3 s that doubles | Hedges need threads or cancellation in Python. The cost: 3.3 s instead of 0.05 s in the test with an unresponsive node |
| Cluster id, lineage, discovery | One `GetEndpoints` before a node's first use, after its failure, and every 30 s | A background task |
| Reads after writes | Refused | An overlay is large. Returning the snapshot's value would be a silent wrong answer |
| Abandoned commits | All are resolved before the client's next commit | Resolving only overlapping ones saves a round trip that is rare |
| Contention | Backoff. A guarded resend returns the ticket and group that it was given | Turns and leases were being redesigned |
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

The suite does not cover old disk images, a refusal that follows a lost response, or renewals. Those were run once:
both clients uploaded for 14 s under a lease of 6 s, and read an overwritten body for 14 s under a read window of 9 s.
