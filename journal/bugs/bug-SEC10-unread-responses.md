# Unread HTTP/2 responses exhausted a node

**Found by** a model-made check. Without a credential, 60 connections with 250 unread console responses each took a node with `--memory-mib 512` to 1,236 MiB, for good.
Four paused downloads held a token's transfer budget for over 200 s.

**Cause.** Only downloads and RPC responses set a write deadline, and none covered net/http's flush after the handler. Admission charges only authenticated calls, and only until their handler returns.
The deadline of an HTTP/2 stream merely queues a reset, which a full socket never sends.

**Fix.** Every response of a node passes through `slowlink.Response`, which sets the deadline, makes the last flush itself, and charges each waiting HTTP/2 write to a budget.
`WriteByteTimeout` closes a connection whose socket takes nothing.

| Over the budget | Verdict |
|---|---|
| Refuse the new response | One stranger could fail every health check |
| Close the connection with the oldest write | Hits an honest slow download first |
| Close the connection that holds the most, with separate budgets before and after a credential | Chosen |
| Fewer streams for each connection | More connections undo it, and 250 waiting watches already delayed a `Read` by 18 s. The limit is now 4,096 |

Peak resident memory of one process with TLS and `--memory-mib 512`, under 60 connections with a zero window and minimal headers, one run each:

| Streams for each connection | Before | After |
|---|---|---|
| 250 | 309 MiB | 106 MiB |
| 4,000 | Refused above 250 | 174 MiB |

**Cost.** An HTTP/2 response ends with a separate empty frame, and has `Content-Length` only if its handler sets it.

**A second case.** net/http answered `OPTIONS *` outside the node's handler, and read its body without a deadline. 40 connections of such requests held 1,235 MiB.
That handler is now disabled. `quire-s3` keeps it, since it serves only HTTP/1, with a read timeout.

**Not covered.** Connections themselves are limited by open files, and not by memory.

**Tests.** Those in `publicapi/http2_test.go` failed before.
