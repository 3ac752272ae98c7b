# An S3 put without a length emptied its object, and trailers were applied unsigned

A model-made test of the HTTP interfaces found both.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A put with a body and no length got 200 and stored 0 bytes | The HTTP server ignores such a body | 411, unless a payload hash or checksum confirms the empty body | `TestPutWithoutALengthRequiresADigestOfTheEmptyBody` |
| A wrong checksum in an HTTP trailer was ignored, and a presigned copy applied a trailer's `x-amz-` fields | The server appends a trailer to the headers, after the signature check | The body's reader refuses any trailer, and an operation without a body fails on a read error | `TestHTTPTrailerIsRefused` |

Rejected: 411 for every put without a length, which would refuse an empty put whose digest proves it; and looking for bytes after the header, which may arrive later.

The reproduction scripts `s3-put-without-length-empties-object` and `s3-trailer-adds-unsigned-headers` pass.

Cost: `curl -X PUT` of a presigned URL without data now needs `Content-Length: 0`.
