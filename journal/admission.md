# One admission mechanism

**Problem.** Limits applied after the cost was paid, and every pool was first come, first served.

| Request | Before | Now |
|---|---|---|
| 4 million empty writes: 8 MiB, binary or compressed | 445 MiB allocated, then `too_large` | `too_large` before decoding |
| 90 MiB of compressed spaces as JSON, on a node with 256 MiB | 256 MiB allocated | `too_large` within 64 MiB |
| A half-sent body, also without a credential | Open for good | Closed after 30 s |
| 1,000 uploads at 64 KiB/s | Each reserved 16 MiB, so every HTTP get had 429 | All succeed in 64 MiB |
| 1 GiB on 32 cores | The 1 GiB ballast counted twice in the soft limit | The ballast is a sixteenth of the memory, and counts once |

The gateway, the HTTP routes, searches, blob holders and the S3 gateway each had their own counters and semaphores.

## The rule

| Option | Verdict |
|---|---|
| A token bucket for each principal | Not built. It needs a configured rate, and wastes an idle node |
| Deficit round robin | Not built. It orders waiters, but a slow upload cannot be preempted, so a newcomer would still wait for minutes. It also needs the cost in advance, which a search lacks |
| A fixed share for each active flow | Not built. Shares shrink when a flow arrives, and holders cannot give back |
| **A reserve that grows with what a flow holds** | Chosen. Free capacity must cover the cost, an eighth of what the flow holds and an eighth of what its principal holds |

The required room is also the sort key of a heap of principals over heaps of flows. If the first waiter does not fit, none does, so a
release costs O(log n). The shares are of cost times duration, which charges a long search correctly without an estimate. In
`TestSharesAreFair`, ten times the clients, ten times the duration or four times the cost move a share by under 8 points.

A lone flow gets only 4/5, so the capacities rose by a quarter. An uncontended admission and release took 184 ns without an
allocation, on a busy machine. Each public call allocates one object, its reservation, which is also its context.

Commits and reads at a snapshot never wait for request slots; [overload.md](overload.md) says why. So a flood of them kept out every
other tenant's first read. Their excess now counts only against their own flow.

## Reading and decoding

Connect reads, decompresses and decodes without a context, so nothing can be charged there. It now gets an empty message, and the
handler reads the real one. That costs a parser for gRPC's five-byte envelope. Binary messages are measured by a scan that
follows the schema, and JSON by counting commas and brackets. A fuzz test checks both against the decoded size.

Slow uploads could spool to disk or store smaller parts. Parts already have any size, and 7,200 of an upload's 20,000 are spare. So a
buffer grows with what arrives, and is stored early when its flow has a waiter. Parts stay at 4 MiB while memory is plentiful.

## What real processes showed

The tests inside one process passed at once. `limittest` then found these, in single runs with 1 GiB per process, on a machine with a load
of 20 to 90 on 32 cores. It measures peak resident memory against a configured limit; no cgroup enforced it.

| Wrong guess | Evidence | Change |
|---|---|---|
| Growth can simply fail when there is no room | 16 callers with 100,000 JSON writes: 4,657 refusals and no commit in 6 s, because each held a part of what it needed | The largest request of a flow waits, and smaller ones yield to it: 7 commits in 4 s |
| A response can be charged once it exists | JSON gets of 3 MB: 2 answers in 3 s, since the rest were read and then refused | Reads reserve for their protocol's encoding first. With the change above, 1,252 in 4 s |
| A commit takes twice its size | 64 MB of metadata: 1,419 MiB. The holder, the replica, the journal and the index each copy the bundle | It reserves ten times, so a small node refuses it |
| An unread body costs nothing | 1,000 HTTP/2 uploads: 1,253 MiB, in receive windows | The window follows the memory and is charged: 689 MiB |
| A part takes its own size | Puts on three nodes: 947 MiB. Each holder's frame took an 8 MiB buffer | Buffers have 8 KiB of slack: 763 MiB. A part reserves four times its size: 626 MiB |
| The reader of a connection must never wait | A refused part is sent again. 15, 21 and 31 puts in 8 s | A part waits up to 500 ms: 15, 36 and 49, in alternate runs |
| The soft limit holds whatever the garbage | Listings of 8 MiB: 1,089 MiB. `append` allocated five times each page | The buffer doubles, and a page reserves for it: 792 MiB |
| Downloads can fall back to pieces of 256 KiB | Each piece fetches its whole chunk. 512 callers got 744 bodies in 5 s | They wait for a whole chunk: 4,179 |

In the last run, with 34 loads of 5 s on three nodes, the highest peaks were 792 MiB for a node and 653 MiB for the S3 gateway, and the
neighbor had no failure. Its latency is not established: its four calls took a median of 11 ms when idle, 12 to 16 ms beside slow
transfers, and up to 832 ms beside floods, whose callers shared its process and the overloaded machine.

## Left open

- Idle connections are not counted, and TLS handshakes are not admitted.
- A slow download holds a whole chunk, so one flow holds about 20 for each GiB.
- The S3 gateway needs 20 MiB for a large upload however slow it is, because the Go client's parts have one size.
- Requests between nodes have fixed limits, and are read before those apply. Index building is not divided by tenant.
