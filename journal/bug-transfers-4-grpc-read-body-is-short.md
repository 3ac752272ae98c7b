# ReadBody over gRPC returned less than its released default

A model-made test of the transfer fixes read a 3 MiB object without `length`, and got 2 MiB. The fix of H11 had lowered the default, so a
caller written for "0 means 4 MiB" truncated bodies without an error.

That change is undone. Only a reply above the gRPC limit is shortened; [H11](bug-H11-large-watch-events-and-grpc-replies.md) has the cost of that.

`TestGRPCReadBodyIsShortenedOnlyIfItsDefaultLengthExceedsTheLimit` shows it.
