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

A small get takes 4.9 ms over S3 against 0.85 ms over HTTP. The guess that only new objects are slow was wrong: at an age of 2.5 s it took 4.2 ms. The cause is unknown.
