# Validators that detect changes

The options here were compared by reading and by counting bytes and reads. Nothing was timed.

## Last-Modified went back

S3 reported the write time, which moves and copies keep. A test replaced an object with an older one in six ways, and five
of them then answered 304 to the previous date: an S3 copy, a native copy, move and prefix move, and a put with a stated
write time. The last one matters because a restore states every write time.

| Option | Cost to a move | Verdict |
|---|---|---|
| Store a time in the metadata of S3 copies | None | Misses every native write |
| Let transfers overwrite the write time | None | Breaks a documented field, and misses stated times |
| Map versions to times | None | Needs a table that grows forever, and a lookup for each listed entry |
| A second time, as a difference from the first (chosen) | No read. 3 bytes for a body half an hour old, 4 for three days, 5 for a year; one copy of the descriptor into the commit's buffer | A plain put stores nothing |

The first guess was that earlier Go clients would skip a new field. They cannot: a packed listing concatenates descriptor
headers without lengths. The request's `packed` field therefore got a new number, and those clients receive the unpacked
entries that they already decode. Transcoding for them would have been code only for old programs.

## Two changes in one second

All six replacements answered 304 when they shared a second with the version before.

| Option | Problem |
|---|---|
| A date equal to `Last-Modified` always counts as modified | No 304 by date, and `If-Unmodified-Since` always fails |
| Round down while the second lasts, and up afterwards | It needs no history, but `Last-Modified` changes without a write, and a download that began just after a put fails midway |
| Give each version at least the previous date plus a second | A key with 100 writes a second is 99 s further in the future after each second |
| Delay an overwrite until the next second | One write a second for each key |
| Let the replica mark the new version | Replicas retain different histories, so their descriptors would differ |
| Compare the date with the replaced version too (chosen) | The gaps below |

A date condition that would say "unmodified" reads the key at the version before its last write. That covers native
writes at no cost to them, and a slow clock on the second writer, but only within the read window. An S3 write also
stores the replaced date, which lasts. For that it reads its target, so puts of one key now conflict and retry; a test
runs 64 writers. Two gaps remain, and need the first version to be read within the shared second: a native replacement that is
revalidated after the read window, and a delete followed by a separate write. ETags have neither.

Milliseconds in all listings would let `aws s3 sync` order a change and its mirror within a second. But a client that
compares them with the whole seconds of `Last-Modified` would then find every object changed. Only objects with a shared
date list them.

## The HTTP ETag missed attributes

It was the body's SHA-256, so `If-Match` let one writer overwrite another's metadata.

| Option | Problem |
|---|---|
| The version | Changes with every move, and means something else after a restore |
| Always append a digest of the attributes | Every ETag changes, and a `PUT` would have to learn the detected type |
| Append it only for stated attributes (chosen) | One flag bit in the descriptor. Objects of earlier releases count as detected until they are written again |

The S3 ETag stays a digest of the body, because clients compare it with their MD5.
