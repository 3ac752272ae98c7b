# RPC transport

## Problem

The budget is 120-240 µs of CPU per commit over all nodes, and a p50 under 1 ms for one client. A commit
makes several RPCs in sequence, so both the CPU per call under load and the latency of a lone call count.
The design started from many requests per message on one gRPC stream.

## Protocols

Echo of 256 bytes over loopback TCP, with caller and server in one process, `GOMAXPROCS=4` and vtprotobuf
everywhere. CPU is user plus system time of both ends. Each cell is the median (range) of three alternating
0.5 s runs. The machine, a 32-core AMD EPYC, was busy with other work, so trust the ratios only.

| Protocol | 1 caller: p50, µs | 1 caller: CPU, µs | 256 callers: p50, ms | 256 callers: CPU, µs | Allocations |
|---|---|---|---|---|---|
| connect unary, h2c | 293 (249-420) | 482 (370-664) | 18.2 (15.7-21.9) | 234 (199-287) | 159 |
| connect bidirectional stream, h2c | 143 (115-175) | 239 (179-293) | 10.6 (10.1-11.9) | 111 (110-134) | 25-28 |
| grpc-go 1.85 bidirectional stream | 111 (105-112) | 195 (173-198) | 2.2 (2.1-2.5) | 33 (32-37) | 30-42 |
| **Framed protocol** | 61 (55-65) | 88 (76-99) | 0.69 (0.56-0.75) | 11 (9-12) | 8 |

The streams carried one request per message, matched by id, with a goroutine per request and no cancellation.
Many requests per message was not measured. It should narrow the gap at 256 callers; it cannot help a lone
caller. The last row is `go test ./internal/rpc/transport -run '^$' -bench Call -cpu 4`.

The framed protocol was chosen because it has:

- fewer goroutine handoffs: a lone request and its response are each written by the goroutine that made them;
- one connection per lane, so bulk data shares neither a socket buffer nor a flow-control window with consensus;
- a local short-circuit that passes pointers;
- the distinction between "not sent" and "no reply", which decides whether a commit was refused or is unknown.

The price is a protocol to maintain. Other languages use the gRPC and JSON endpoints instead.

## Who writes to the socket

Same benchmark and runs. In every variant, frames that arrive during a write share the next one.

| Variant | 1 caller: p50, µs | 256 callers: CPU, µs |
|---|---|---|
| The caller writes, without blocking | 63 (56-74) | 17 (15-20) |
| A writer goroutine | 80 (68-83) | 14 (14-17) |
| A writer goroutine that yields once first | 89 (70-89) | 15 (11-18) |
| **The caller up to 4 concurrent calls, else a yielding writer** | 61 (55-65) | 11 (9-12) |

The direct write saves about 20 µs on a lone call, and the writer goroutine about a third of the CPU under
load. The yield by itself is within the noise. The last two rows run nearly the same code at 256 callers, so
their difference shows how large that noise is. The threshold of 4 is not tuned.

A blocking write on the caller was rejected: a paused peer would hold the call past its context. A TLS write
cannot be non-blocking, so TLS connections at first always used the writer goroutine.

## TLS records

`crypto/tls` writes each record of 16 KiB by itself. A socket under it now collects the records, and the queue writes them
like plaintext. `-bench OverTLS -cpu 4`, CPU in µs per call, three alternating runs on a busy machine:

| Load | Before | After |
|---|---|---|
| 1 caller, 256 bytes | 75, 74, 150 | 155, 67, 58 |
| 64 callers, 4 KiB | 65, 74, 55 | 44, 43, 50 |
| 4 callers, 4 MiB | 29,800, 35,779, 31,897 | 29,507, 26,775, 27,769 |

The lone caller's difference is within the noise.

## Raw system calls

On a storage node, 5% of a profile was the runtime waking its monitor thread at the start of a system call. Socket calls of
up to 64 KiB never sleep, so they now bypass the scheduler. Two clusters of 3 voters, 4 gateways and 8 storage nodes ran
`peak` at 1,000/s at the same time on a busy machine, three times. Per transaction:

| | Before | After |
|---|---|---|
| Server CPU, µs | 8,739, 8,253, 8,479 | 7,775, 7,433, 7,427 |
| Thread sleeps on the servers | 107, 115, 95 | 77, 84, 67 |
| Transaction p99, ms | 65, 45, 62 | 63, 34, 88 |

The price: while the monitor sleeps, until the next timer or ordinary system call, it preempts no goroutine.

## Paced writes

A connection for reads spaces its writes by a sixteenth of its median call duration, at most 1 ms, and not at all if that
is under 250 µs, since an idle process's timers are only precise to a millisecond. A frame after a pause leaves at once.
The median keeps waiting turns from switching it on. [direct-reads.md](direct-reads.md) has the gain.

## Other costs

One or two runs each, on the same busy machine.

- 4 MiB echoes with 4 callers on one connection: 1.6 GB/s, summed over both directions.
- An idle connection: 22 KB of heap and stack for both ends together, and one goroutine on each.
- `Hedge`, when the first attempt succeeds: 1.0 µs, 5 allocations and no goroutine.
- With `GOMAXPROCS=32`, 256 callers cost 33 µs a call, against 14 µs with 4 in the same run. This was not
  profiled. The candidates are spinning scheduler threads and contention on the connection's two mutexes.

## Liveness

- Write progress is no sign of life: the kernel accepts megabytes for a dead peer, and a ping waits behind a
  large request. So the server reports progress, with a pong after 250 ms of receiving without sending.
- With those pongs, a damaged length field would stall a connection that still looks alive. Hence the separate
  header checksum.
- Silence is counted in timer ticks, so a process that resumes from a pause does not close its connections.
- If closing a silent connection made its peer healthy again, callers would retry it and stall every 3 s.
  So the pool redials in the background, and the peer stays unhealthy until a handshake succeeds.
