# H168: a client loses a cluster whose known nodes are all replaced between two refreshes (partly fixed)

**Found by** a model-made tester. A one-node cluster moved to a new node within seconds, and a busy Python client got `unavailable` from then on. The test below showed it for TypeScript too.
On real processes, a busy S3 gateway, which uses the Go client, also lost a sole node that was replaced within 10 s.

**Cause.** A draining node serves without a hint, and a removed one exits. The Python and TypeScript clients refreshed their addresses only in a request, after 30 s or a failure.
The Go client refreshes in the background, about every 30 s and after a failure. It connects to several nodes, so it usually notices the first removal while another known node still runs.

**Fix.** With discovery, a request of the Python or TypeScript client refreshes a list that is 1 s old. A node answers that from memory. The tester's case passes on real processes.

**Cost.** Once a second, the requests that begin during the refresh take one more round trip. So does every request of a client that sends fewer than one a second.
In a tester's single runs, a round trip of 600 ms gave 32 transactions instead of 48, and TypeScript with 100 concurrent requests 19% fewer.

**Open.** A Python or TypeScript client that is idle throughout the replacement, and a Go client whose nodes are all gone before its next refresh. No write is lost, and a client with a new endpoint works. These options were not tried:

- A permanent thread in the Python client makes every fork of its process one with threads.
- A shorter interval in Go adds traffic for every idle client. The hint of the primary is 0 while transactions are spread, so it cannot trigger the refresh reliably.
- Only a removed node that keeps answering `GetEndpoints` would help every client, and only while its machine exists.

**Tests.** `TestConformance/NodeReplacement`, and the expected failure `TestKnownIssueClientWithoutARefreshLosesReplacedNodes`. That pauses a Go client, because its child process has no other drivers.
