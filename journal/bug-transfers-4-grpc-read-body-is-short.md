# ReadBody over gRPC returned less than its released default

A model-made test of the transfer fixes read a 3 MiB object without `length`, and got 2 MiB. The fix of H11 had lowered the default, so a
caller written for "0 means 4 MiB" truncated bodies without an error.

That change is undone. Shortening only the replies above the gRPC limit was rejected: a caller with a raised limit that advances by 4 MiB would skip bytes.

`TestGRPCReadBodyLengthDefaultsToFourMiB` shows it, and the reproduction script `transfers-4-grpc-read-body-is-short` passes.
The cost is that this part of [H11](bug-H11-large-watch-events-and-grpc-replies.md) is open again.
