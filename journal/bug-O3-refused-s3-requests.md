# S3 refused valid requests, and uploads did not expire on full disks

Found by model-made tests of the connectors.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Abandoned uploads stayed on full disks | The expiry's stamp got `no_space`, which also ended the pass | The gateway keeps that stamp in memory, and goes on | `TestUploadExpiresOnAFullDisk` |
| minio-go's signed trailer got `BadDigest` | It sends a line feed after the checksum, which the decoder took for part of it | That byte is dropped before the decoder | `TestSignedTrailerMayEndWithALineFeed` |

The reproduction scripts `s3-uploads-never-expire-on-full-disks` and `s3-refuses-minio-go-signed-trailer` pass. A restart of the gateway on full disks restarts
the idle time of an unstamped upload.

Still open, so the reproduction script `s3-refuses-valid-requests` fails. Each request is refused without effect:

- boto3's default presigned URL has Signature Version 2, and the manual requires version 4. Set `signature_version="s3v4"`.
- A signature with only an HTTP `Date` header, which the signature library cannot parse. Send `x-amz-date`, as the SDKs do.
- A put with `Transfer-Encoding: chunked` and no length, since buffers are reserved by size. Send `Content-Length`, or use `aws-chunked`.

`TestKnownIssuePresignedURLOfSignatureVersion2`, `TestKnownIssueSignatureWithOnlyADateHeader` and `TestKnownIssueChunkedPutWithoutALength` show them.
