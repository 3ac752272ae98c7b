# H11: watch events and gRPC replies above the message limits

Both were known, and model-made scripts reproduced them. A transaction of 100,000 long keys made an event above the transport's 96 MiB,
so no watch passed it. gRPC clients with the default limit of 4 MiB refused the default `ReadBody` reply and large events.

`Watch` now takes `max_response_bytes`, and returns a larger transaction in parts, by key. `through` stays below the transaction until
its last part, so no stored position skips changes. The Go client joins the parts, and yields whole events as before. Over gRPC,
`Read` omits bodies and ends pages early to fit 4 MiB.

The tests are in `publicapi/grpclimit_test.go`. The reproduction script `watch-stuck-at-maximal-transaction` passes.

## Calls without a size

These are open. A `ReadBody` without `length` returns 4 MiB, and a `Watch` without `max_response_bytes` whole transactions, as in 0.3.0. A client with the default limit refuses them
(`TestKnownIssueReadBodyWithoutLengthExceedsTheDefaultGRPCLimit`, `TestKnownIssueUnboundedWatchExceedsTheDefaultGRPCLimit`). The reproduction script
`grpc-replies-exceed-default-limit` states no size, so it fails. Its calls succeed with those two fields.

Shortening such responses was tried, and undone: it gave [wrong answers](bug-transfers-4-grpc-read-body-is-short.md) to clients with a higher limit.
No response serves both kinds of client. Their requests are identical, since gRPC does not send the limit. 4 MiB of data exceed the default limit, and less means the end of the body.
Likewise, a whole transaction exceeds it, and a part is taken for the whole.

A second model-made reader looked for a gap in that argument, and found none. Compression does not help, since libraries also limit the decompressed message and a body may be incompressible.
A unary call has one message, and a trailer that marks a short one is ignored by the callers that need it. A new method would not serve the existing calls.

Search responses, and the metadata of up to 1,000 gets, are not trimmed; their callers choose the counts.

## Costs

Each part reads the rest of its transaction from the journal.
