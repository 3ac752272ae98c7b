# S3 gateway

All figures were taken on a 32-core machine whose load average was 30 to 70 from other work. They rank options; they
are not the system's speed.

## How much of versitygw to use

The plan was its whole server with a Quire backend. Reading v1.8.0 gave reasons against that:

- Operations other than uploads read the whole body into memory, without a limit. There are no read or write timeouts.
- CopyObject drops `If-Match` and `If-None-Match` on the destination, and PutObject drops the encryption headers, so a
  backend can neither honor nor refuse them.
- One region is fixed, and keys such as `../a` are refused because its backends are file systems.

The gateway therefore has its own router, and uses the library for signatures, payload decoding, checksums, ranges,
errors and XML schemas. These parts needed guards:

| Behavior | Guard |
|---|---|
| fasthttp ends a body that is short of `Content-Length` with a plain EOF | `wireReader` counts bytes |
| The signed chunk decoder accepts a payload without its final chunk, and then never checks the last data chunk's signature | `framingReader` never returns EOF |
| The unsigned decoder buffers a trailer without a limit | A byte budget for each read |
| The signed decoder does not refuse a negative chunk size | `decodedReader` recovers |
| `If-Unmodified-Since` fails for a time equal to the object's | Own evaluation |
| An open-ended copy range is one byte too long | Clipped |

## Buckets

| Option | Problem |
|---|---|
| No marker | An empty bucket vanishes, so `mb` then `ls` fails |
| A registry outside the bucket | A prefix token cannot write it, and native prefixes are missing from it |
| A permanent marker | Every native listing, export and search total of the bucket has an extra object |
| A marker only while the bucket is empty (chosen) | A delete must prove that another key remains |

The obvious proof, the first remaining key, is the key that the other workers of a recursive delete are removing. A delete
depends on the 64th key instead, and lists inside its transaction only if that one is gone.

## ETags

rclone compares an ETag of 32 hexadecimal digits with its own MD5, so S3 puts compute one and store it as metadata. A
native put has no MD5, and computing one would tax every commit. Its ETag is half of the SHA-256 with `-1`, which clients
take for a multipart ETag. The stored value starts with 8 bytes of the SHA-256: otherwise a native read-modify-write that
keeps the metadata would keep the old ETag, and `If-Match` would miss the change.

## Multipart state

Upload handles expire with their lease, so parts are objects. They must lie under the token's prefix. Storing them under
the object's key would make ListMultipartUploads scan the bucket and overflow the key length, so they are in one
directory for each scope. In release 0.1.0, native listings, watches and exports showed it. These options were
compared by reading, not by measurement:

| Option | Verdict |
|---|---|
| Filter `.quire-s3/` in each interface | A listing would omit keys that a recursive move transfers and that its read range covers. Search totals would need a subtraction |
| One top-level directory | Still shown under the empty prefix, and a token for `.` would read every tenant's parts |
| A reserved UTF-8 prefix that the empty prefix excludes | Any such prefix is a legal key of 0.1.0, which would vanish from listings and backups |
| Keys that start with the byte 0xfe | Chosen. No stored key can collide. Every interface derives its range from `NewPrefixRange`, so one line excludes them everywhere |

With expiry by the parts' write times, a gateway or node whose clock is a week off would abort uploads in
progress. A monotonic timer in the gateway never fires if it restarts daily. Stamps with the log time have neither
problem, and cost one commit for each upload that a pass finds.

## Real clients

- rclone sends HEAD for its root, `tree/team`, and stops on 403. A token for `tree/team/` gets 404 for that one key.
- Version 1 of the AWS CLI presigns with Signature Version 2. That is refused, and documented.

## Speed

Three MinIO processes refuse loopback peers inside a container, so the comparison is with one process on three drives.
That favors MinIO: a get is one hop, against client, gateway, node and a leader round for Quire. strace showed `O_DSYNC` on its files.

First run, Quire over MinIO: 2 KB puts 0.91 with one client and 2.16 with 16; gets 1.06 and 0.62; listings 2.2 to 11;
300 MB put 0.85, get 1.44, multipart 0.26.

A profile of 2 KB gets put 37% of the CPU in the SDK, 25% in the gateway and 26% in the nodes. About a sixth of the
gateway's share was garbage collection of a heap of a few megabytes, and a fifth was the signature.

Old and new gateway alternately, median (worst) of five runs:

| Change | Workload | Before | After |
|---|---|---|---|
| 64 MiB ballast | Get 2 KB, 16 clients | 1,503 (1,299) op/s | 1,733 (1,546) |
| | Put 2 KB, 16 clients | 1,074 (825) | 1,174 (1,123) |
| | Page of 1,000, 16 clients | 144 (95) | 166 (106) |
| MD5 on a second core, with the ballast | Put 300 MB | 229 (216) MB/s | 264 (106) |

The aim of twice MinIO is met for listings, apart from 1.9 for one client on a small folder, and missed for small objects
(0.87 to 1.56 in the last run). A large get is faster and a large put 8% slower. Not built:

- **Completion by reference.** It is the largest gap, 0.23. The cluster could chain the parts' chunks into one descriptor
  and only read them for the SHA-256. An upload handle would then name old chunks that no lease protects, so the commit
  would have to depend on the parts' keys, or the collector could delete live data.
- **Inline bodies for small puts.** One of the three serial syncs of a put, and the chunk read of a get, would go. But
  every later move of the object would copy its body, at the expense of folder transactions.
