# Input was accepted and ignored

Found by model-made tests of the connectors and the clients.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `import --skip-invalid` omitted 50 of 200 files, and counted 0 | Only the first pass reported skips | The passes are compared by path hash. New skips are reported, and a vanished file is an error without the flag | `TestImportReportsFilesThatDisappearAfterItsCheck` |
| `put`, `txn` and `import` stored a torn memory-mapped file | Such writes need not change the modification time | The file is read again, and the hashes must match | `TestChangeWithTheSameModificationTimeIsDetected` |
| Ctrl-C of `producer \| quire put KEY -` sometimes stored the truncated input | The pipe ended before the signal had canceled the context | At the end of a pipe the command waits 10 ms, and then for its pending signals | `TestEndOfAnInterruptedPipeIsAnError` |
| An HTTP/1.0 PUT without a length emptied the object. Trailers, a DELETE's body and a bare `?` were dropped | `net/http` hides them | 400 | `TestNoBodyOrTrailerIsIgnored` |
| A batch delete with an empty ETag deleted the object | The XML decoder cannot tell empty from absent, and keeps the last of repeated elements | Each element is examined. Empty conditions and repeated or unknown elements get 400 | `TestBatchDeleteIgnoresNoElement` |
| A NUL in a content type made the GET response unparsable | It was sent as stored | RFC 2047, as in S3 responses. Refusing the put would also refuse the restore of such an object | `TestContentTypeWithAControlCharacterIsEncoded` |

`put --metadata` also refuses two values for one name. One guess was wrong: `aws-chunked` puts already had the 5 GiB limit, which
`TestStreamingPayloadHasTheSizeLimit` now confirms.

The reproduction scripts `import-skip-invalid-omits-files-silently`, `put-stores-torn-memory-mapped-file`,
`s3-batch-delete-ignores-empty-etag`, `http-put-ignores-framing` and `http-delete-ignores-body` pass.

Costs: a second read of each uploaded file, 11 ms for a piped put, and a map entry for each file of an import. A producer that
dies alone still looks like one that has finished; `--sha256` detects that.
