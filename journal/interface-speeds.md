# Downloads over gRPC and JSON were compressed

**Problem.** `bench/interfaces` times each interface. Its first run read 300 MB at 32 MB/s over gRPC and 18 MB/s over JSON, against 1,236 MB/s over plain HTTP.
Client libraries accept gzip by default, so the node compressed every `ReadBody` response, on one core at the default level.

| 60 MB of random bytes, in memory; three alternating runs, MB/s | gRPC | JSON |
|---|---|---|
| gzip | 29, 32, 34 | 15, 18, 19 |
| `ReadBody` uncompressed (kept) | 165, 172, 182 | 70, 62, 55 |

Text over a slow link loses its compression, as it does over plain HTTP. Other large responses, such as listings, keep gzip at its fastest level. Compressing only the pieces that
shrink was not built: base64 always shrinks, and the client would still have to inflate it.

What remains is that these callers send one call at a time, and JSON's encoding. Plain HTTP is the interface for large bodies.

## The other gaps

All runs were on a saturated machine.

**A small get took 4.9 ms over S3 against 0.85 ms over HTTP.** The first get of an object under 15 minutes old commits a [date record](bugs/bug-W8-unrecorded-date.md). A test at an age of 2.5 s had wrongly ruled out new objects.
The benchmark now repeats each get: 9.6 and then 2.1 ms, against 0.9 and 0.8 over HTTP. The commit stays, since date conditions would otherwise miss writes. Writing the record with each put would charge every object for it.

**Go gets** verify SHA-256, which alone ran at 995 MB/s, and did so before the caller saw a piece. Nine alternating runs of `quire get` into a pipe, for 300 MB, beside 745 to 888 MB/s with curl:

| | MB/s: lowest, median, highest | Median peak MiB |
|---|---|---|
| Before | 298, 377, 405 | 108 |
| Hashing while the caller reads (kept) | 334, 418, 496 | 99 |
| Also three pieces in flight instead of two | 375, 461, 525 | 110 |
| Four | 350, 470, 526 | 119 |

More pieces leave no margin below 64 MB for a stream. Reusing their buffers would, and is not built.

**gRPC and JSON gets** read and verified a chunk of 4 MiB once for each piece. A gateway now keeps a chunk in which a read has ended, and a test counts one fetch for each.
With pieces of 2 MiB that gave 159 and 175 MB/s against 158 and 149, which is within the noise. It is a separate cache, so that a download evicts no popular body.

**Puts are unchanged.** The gRPC caller sends one part at a time, so receiving and storing never overlap; the node's decoding takes 6% of the profile.
Without TLS, the S3 library hashes the whole body before it sends a byte. By calculation that adds 0.3 s, which is most of its gap to Go.
