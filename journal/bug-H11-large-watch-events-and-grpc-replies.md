# H11: watch events and gRPC replies above the message limits

Both were known, and model-made scripts reproduced them. A transaction of 100,000 long keys made an event above the transport's 96 MiB,
so no watch passed it. gRPC clients with the default limit of 4 MiB refused the default `ReadBody` reply and large events.

`Watch` now takes `max_response_bytes`, and returns a larger transaction in parts, by key. `through` stays below the transaction until
its last part, so no stored position skips changes. The Go client joins the parts, and yields whole events as before. Over gRPC,
`Read` omits bodies and ends pages early to fit 4 MiB.

The tests are in `publicapi/grpclimit_test.go`. The reproduction script `watch-stuck-at-maximal-transaction` passes.

## Calls without a size

A gRPC `Watch` without `max_response_bytes`, and a `ReadBody` without `length`, are now shortened if, and only if, their response would exceed 4 MiB.
So every response that a default client accepted is unchanged. A lower default for all had [truncated bodies](bug-transfers-4-grpc-read-body-is-short.md).
`TestUnboundedWatchFitsTheDefaultGRPCLimit` and `TestGRPCReadBodyIsShortenedOnlyIfItsDefaultLengthExceedsTheLimit` show it, and the reproduction script
`grpc-replies-exceed-default-limit` passes.

Search responses, and the metadata of up to 1,000 gets, are not trimmed; their callers choose the counts.

## Costs

Each part reads the rest of its transaction from the journal.

A node cannot see a client's limit, so this breaks gRPC clients that raised theirs and state no size. One that takes a short `data` for the end of a body of about 4 MiB or more
truncates it, and one that ignores `next_start_key` gets the first part of a large transaction repeatedly. They must set `length` and `max_response_bytes`.

A program that followed 0.3.0 can truncate, since its `.proto` file said "shorter than requested only at the end of the body" (`TestKnownIssueGRPCClientWithoutALimitGetsAShortReadBody`).
No response serves both kinds of client, whose requests are identical: 4 MiB of data exceed the default limit, and less ends that program's loop.
Making the short response unparsable for the old schema was rejected. It needs a new number for `object`, and breaks the old programs that compare with `object.size`.
