# Input that was accepted and ignored

The S3 gateway refused a list of ten header prefixes and ignored the rest. We listed the headers and parameters that the
AWS SDK for Go serializes for the 23 supported operations, added those of plain HTTP, and wrote 38 requests that must fail.
37 succeeded, and 30 of them committed a write. An empty `x-amz-copy-source`, for example, replaced the object with no bytes.

## Which headers to refuse

| Option | Verdict |
|---|---|
| A longer deny list | The next header that S3 adds is ignored again, and a header that one operation honors is ignored by another |
| Refuse every unknown header | Proxies, browsers and tracers add their own |
| An allow list for each route, over `x-amz-*`, `If-*` and the range headers (chosen) | A new SDK default can cause `NotImplemented`, which names the header |

The HTTP object routes use the same rule, with `Quire-*`; the body of a `DELETE`, to which HTTP gives no meaning, is
not read. Two S3 inputs still have no effect. S3 defines the attributes of a copy
as unused without `REPLACE`. An SDK that presigns a put adds the CRC-32 of an empty body, which would fail every upload.

## A put that outlasts its bucket

The bucket was checked before the body arrived, against a cache, and never in the transaction.

| Option | Problem |
|---|---|
| List the first key in the transaction | Every put conflicts with each write at the start of the bucket, on every attempt |
| Check again just before the commit | A smaller race |
| Depend on the marker's key, which DeleteBucket always deletes (chosen) | Needs separate proof that the bucket existed |

One batched read takes the target, the marker and a cached key of the bucket, and any of them is the proof. If all are
absent, a listing outside the transaction decides. A retry omits the cached key, which may have caused the conflict.

## The last delete on full disks

That delete also writes the bucket's marker, so it counted as a put. Omitting the marker would remove the bucket, and a
following DeleteBucket would fail. The space check instead admits one empty object without metadata at `FOLDER/` if all other
writes are deletes and one is under that prefix.
