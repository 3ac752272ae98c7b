# ReadBody over gRPC returned less than its released default

A model-made test of the transfer fixes read a 3 MiB object without `length`, and got 2 MiB. The fix of H11 had lowered the default, so a
caller written for "0 means 4 MiB" truncated bodies without an error.

**Failed attempt.** Shortening only a reply above the gRPC limit still truncated bodies of about 4 MiB or more, for callers with a higher limit.
`Watch` had the same mistake: without `max_response_bytes`, such a caller got a part of a large transaction as if it were whole, again and again.

**Fix.** A node shortens neither, so both calls answer as in 0.3.0. Rejected:

- An error that names `length`: it would break every program of 0.3.0 that reads large bodies with the default.
- A short response that the old schema cannot parse: it breaks those too, with an obscure error.
- Guessing the limit from the user agent: each library lets its user raise it.

**Tests.** `TestGRPCReadBodyIsShortOnlyAtTheEndOfTheBody` and `TestUnboundedGRPCWatchReturnsWholeTransactions` failed before.

**Cost.** A client with the default limit must state a size, or its library reports `ResourceExhausted`. That part of [H11](bug-H11-large-watch-events-and-grpc-replies.md) is open again.
