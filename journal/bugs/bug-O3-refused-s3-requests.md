# S3 refused valid requests, and uploads did not expire on full disks

Found by model-made tests of the connectors.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Abandoned uploads stayed on full disks | The expiry's stamp got `no_space`, which also ended the pass | The gateway keeps that stamp in memory, and goes on | `TestUploadExpiresOnAFullDisk` |
| minio-go's signed trailer got `BadDigest` | It sends a line feed after the checksum, which the decoder took for part of it | That byte is dropped before the decoder | `TestSignedTrailerMayEndWithALineFeed` |

The reproduction scripts `s3-uploads-never-expire-on-full-disks` and `s3-refuses-minio-go-signed-trailer` pass. A restart of the gateway on full disks restarts
the idle time of an unstamped upload.

Three more forms were refused. The reproduction script `s3-refuses-valid-requests` now passes.

| Request | Cause | Fix | Test |
|---|---|---|---|
| boto3's default presigned URL | The signature library lacks version 2 | The gateway verifies it, with every `x-amz-` header and parameter, and an expiry of at most 7 days | `TestPresignedURLOfSignatureVersion2IsAccepted`, `TestSignatureVersion2GrantsOnlyItsRequestForAtMostAWeek` |
| A signature with only `Date` | The library parses only the form of `x-amz-date` | It gets the date in that form, and applies its limit of 15 minutes | `TestSignatureWithOnlyADateHeaderIsAccepted` |
| A chunked put without a length | Buffers were reserved by size | It reserves those of a large put, and ends at 5 GiB | `TestChunkedPutWithoutALengthIsAccepted`, `TestChunkedPutCommitsOnlyAfterItsLastChunk` |

The HTTP library reports a connection that ends between two chunks like the last chunk. So the gateway also checks that the connection is still open.
