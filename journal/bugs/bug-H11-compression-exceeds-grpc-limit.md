# Compression pushed a gRPC response over 4 MiB

Found by a model-made test of the HTTP interfaces: a default `ReadBody` of random bytes just under 4 MiB failed with `ResourceExhausted`.
The node compared the size before gzip, which adds about 1.3 KB to such data. `Read` had the same defect.

The limit of `Read` and `Watch` is now 4 KiB lower. `TestIncompressibleResponsesFitTheDefaultGRPCLimitAfterCompression` shows it
for `Read`. `ReadBody` is [never shortened](bug-transfers-4-grpc-read-body-is-short.md), so such a client must state `length`.

Cost: a response within those 4 KiB takes a second call.
