# H11: watch events and gRPC replies above the message limits

Both were known, and model-made scripts reproduced them. A transaction of 100,000 long keys made an event above the transport's 96 MiB,
so no watch passed it. gRPC clients with the default limit of 4 MiB refused the default `ReadBody` reply and large events.

`Watch` now takes `max_response_bytes`, and returns a larger transaction in parts, by key. `through` stays below the transaction until
its last part, so no stored position skips changes. The Go client joins the parts, and yields whole events as before. Over gRPC,
`Read` omits bodies and ends pages early to fit 4 MiB.

The tests are in `publicapi/grpclimit_test.go`. The reproduction script `watch-stuck-at-maximal-transaction` passes.

## Still open

A gRPC watch that does not set `max_response_bytes` gets whole transactions, which its library may refuse. So the reproduction script
`grpc-replies-exceed-default-limit` still fails for `Watch`; a copy that sets the field passes. Splitting by default was rejected:
an existing caller would take a part for the whole transaction, and receive it for ever, where today it gets the event or a clear error.
`TestKnownIssueUnboundedWatchExceedsTheDefaultGRPCLimit` shows the case. Search responses, and the metadata of up to 1,000 gets, are not trimmed.

A `ReadBody` without `length` returns up to 4 MiB of data, which with the other fields exceeds the limit. A default of 2 MiB
[truncated the bodies of existing callers](bug-transfers-4-grpc-read-body-is-short.md), and was undone.
`TestKnownIssueDefaultReadBodyExceedsTheDefaultGRPCLimit` shows the case.

## Costs

Each part reads the rest of its transaction from the journal.
