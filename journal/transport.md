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
caller. The last row is `go test ./internal/transport -run '^$' -bench Call -cpu 4`.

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
cannot be non-blocking, so TLS connections always use the writer goroutine. TLS was not measured.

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
