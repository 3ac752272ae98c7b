# H10: transfers timed out while their bytes flowed

Model-made tests of the clients and the operator's tools found that a 24 MiB upload failed at 8 Mbit/s, that `backup`, `export` and
`restore` failed at 40 Mbit/s, and that HTTP and S3 downloads were cut off at 16 and 8 KB/s.

| Site | Cause | Fix |
|---|---|---|
| A client's call | Only a completed call was progress. Hedges shared the same link | Both ends measure the time that they wait inside a frame, and the server reports its share in pongs. That time counts toward neither the timeout nor the hedge delay of the calls in or behind that frame |
| HTTP, gRPC, JSON and S3 responses | One deadline covered 256 KiB, 1 MiB or the whole response. Linux also wakes a writer only when a third of its send buffer is free | `slowlink` writes 32 KiB for each deadline, and sets `TCP_NOTSENT_LOWAT` |
| Framed writes | 512 KiB had 30 to 60 s | A blocked write is repeated, and fails after a minute without a byte. Replies wait for room in order |
| Request bodies | They had to arrive at 32 KiB/s | 1 KiB/s suffices, and a framed request that stalls ends after 30 s |
| `Transact`; found while fixing the others | A commit that took longer than the conflict window to send was aborted and resent for ever | After such an abort, the bodies are uploaded once and the request is small |

Counting every received byte as progress was rejected: a stalled call would then never time out on a busy connection
(`TestStalledCallTimesOutBesideFlowingReplies`). The first version took call ids for the order of requests on the wire. Concurrent
requests are queued in another order, and `restore` still failed; the meter now compares start times.

The tests are in `slowlink_test.go` of the root package and of `publicapi`. The reproduction scripts `hedges-fail-transfers-on-slow-link`,
`slow-download-is-cut-off`, `clients-3-s3-slow-download-is-cut-off` and `operator-7-transfers-time-out-on-steady-link` pass. S3 shares
the tested writer, and has no Go test of its own for this.

## Costs and limits

- Plaintext downloads take more system calls. The effect on throughput was not measured.
- On a saturated connection, a stalled call is hedged and timed out up to one timeout later.
- A caller that trickles a request holds its own share of memory for up to 32 times as long.
- By calculation, a response needs about 1 KB/s, and a Go client over TLS about 6 KB/s on each connection: 3 s without a whole record are silence.
- A single `Tx.Commit`, or one that is large for its keys, must still arrive within the conflict window.
