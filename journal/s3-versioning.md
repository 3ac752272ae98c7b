# S3 versioning on retained history

## Problem

S3 clients expect a stack of versions for each key, any of which can be removed. [Retained history](retained-history.md) is a sequence
of writes that only expires. Versioning had to use it without a second store, and without letting a stolen token erase what an
administrator retains. The options below were compared by reasoning, and only the chosen ones were built.

| Where versions live | Against |
|---|---|
| A hidden key for each version | Native writes would create none, and a retention would store each twice |
| History rows, with deleted versions only hidden from S3 | Deleting versions would free no space |
| History rows, with the erasure of single writes (chosen) | A state that contains an erased object can no longer be listed or reverted |

## What a token may do

| Option | Against |
|---|---|
| PutBucketVersioning needs `admin` | Every provisioning script would hold a right that can purge all tenants |
| It sets the prefix's one retention | A lifecycle rule of one day would shorten the administrator's 30 |
| A second duration for the bucket; the longer applies (chosen) | `retention list` must show both, or an operator would take 100 years for a guarantee |

The cluster, not the gateway, refuses the erasure of an object under an administrator's retention. Each erasure depends on one key that
each SetRetention writes, so a retention cannot arrive between the check and the commit. A range of rule keys would have named other
tenants' prefixes in conflicts. Removing a delete marker is always allowed: the delete stays in the native history.

## Mapping

| S3 | History |
|---|---|
| Version id | The version of the commit |
| Delete marker | The row of a delete. In a versioned bucket, the delete of an absent key gets one too |
| `null` | The key's newest write from a time when versioning was not enabled. The bucket's record has the versions of all changes, with at most 32 suspensions |
| `NoncurrentDays` | The duration: a row has the value that it replaced, and so expires that long after the replacement |
| Delete of a version | An erasure. It reaches every replica like a purge, and a sweep then stores two flags in the rows and drops the descriptor |
| Delete of the current version | Also a promotion: a copy of the next version whose metadata has the original id. If that is a marker, or there is none, a delete that erases itself |

A promotion gets a new `Last-Modified`. With the old one, a cache of the deleted version would get 304.
Erasures of one key conflict with each other and with its promotions. Otherwise concurrent deletes of the two newest versions could restore the older one.

Pending erasures are in every node's memory for two sweeps, so they are refused above 64 MiB, which were 562,000 short keys.
All tenants share that bound. The row of an erased write stays, without its descriptor, until the retention passes it.

## Wrong guesses

- A version was to be read at its own commit. An object from before the versioning precedes the history, so that read is refused. The first
  draft of the retention check took the refusal for an absent object, and would have allowed the erasure. Scans now state each write's last version.
- A copy of a version was to pin its source, as a revert does. An undelete of 1,000 keys would have taken 1,000 pins. A retained source needs none.
- A delete scanned its key from the newest version, to find promotions: 650 ms for the oldest of 20,000. One later version that is not erased rules
  them out, and seeking it takes 12 ms. Stepping over erased successors one at a time still took 1 s from the 16th on, so the distance doubles.

## Measurements

One Python client, one gateway and three nodes on a shared 32-core machine at a load average of 60. Each key was written three times.
Times are the median (worst) of 40 alternating requests in ms, with the bodies and the counts of the answers checked. Most of the gets also commit a date record, because their objects are new.

| Request | No versioning, 1,000 keys | 3,000 versions | 920,000 versions |
|---|---|---|---|
| Put 2 KB | 12.5 (38) | 12.3 (24) | 10.6 (30) |
| Delete | 9.5 (37) | 9.3 (24) | 9.5 (24) |
| Get | 4.1 (32) | 6.3 (35) | 8.4 (18) |
| Get of an old version | | 9.1 (37) | 12.7 (25) |
| Delete of a marker | | 11.1 (24) | 14.0 (28) |
| Page of 1,000 versions | 8.9 (65) | 15.2 (60) | 27.3 (55) |
| Page of 1,000 common prefixes | | | 142 (224) |
| Page of one key's 20,000 versions (20 pages) | | | 34 (211) |
| DeleteObjects of 1,000 current versions (3 runs) | | 389 (400) | 397 (400) |

With two seeks in the row store for each key, the pages of versions took 50 and 72 ms, and that of prefixes 171. Reading 4 KiB of rows
ahead gave the figures above. Each common prefix still costs a seek.

## Ceph's s3-tests

`test_s3.py -k '(version or delete_marker or noncur or cors or current_if_match) and not object_lock'`, which uses boto3, against three nodes:
35 pass, 7 are skipped for missing storage classes and extensions, and 41 fail. Names lack `test_`.

| Cause | Failing cases |
|---|---|
| CreateBucket of an existing bucket is refused, as in S3 outside us-east-1 | `versioning_concurrent_multi_object_delete`, which passes once that error is ignored; `bucket_list_return_data_versioning`, which also needs ACLs |
| No ACLs | `versioned_object_acl`, `versioned_object_acl_no_version_specified` |
| The bucket is created `public-read`. They pass without that | `cors_header_option`, `cors_presigned_{get,put}_object{,_tenant}`, `cors_presigned_put_object{,_tenant}_with_acl` |
| No anonymous reads | `cors_origin_response`, `cors_origin_wildcard` |
| No Signature Version 2 in headers | `cors_presigned_{get,put}_object{,_tenant}_v2` |
| No bucket policies or logging | Nine `bucket_logging_*versioned*` |
| No tags | `lifecycle_expiration_versioned_tags2`, `lifecycle_expiration_noncur_tags1` |
| No GetObjectAttributes | `get_versioned_object_attributes` |
| No lifecycle rule for a prefix: retentions add up, so it could not be shorter than its bucket's | `lifecycle_set_noncurrent`, `lifecycle_noncur_expiration` |
| No expiry of current objects, by count, or of markers alone | `lifecycle_expiration_versioning_enabled`, `lifecycle_expiration_newer_noncurrent`, `delete_marker_expiration` |
| `x-amz-delete-marker: false` is omitted | `delete_marker_nonversioned` |
| A conditional delete on a delete marker gets `NoSuchKey`, as on any absent object | `delete_object{,s}_current_if_match{,_size,_last_modified_time}` |

The project's own tests are model-made. `TestVersionsMatchAModel` compares random requests with a stack for each key, and `TestRclone` restores a tree with `--s3-version-at`.

## CORS

The rules share the bucket's record with the versioning, so DeleteBucket and backups need nothing new. Metadata limits them to 6 KiB,
where S3 allows 64. A preflight has no signature, so each gateway caches the record for a second, and answers an absent bucket like a
refusal. The same cache gives reads their version id: it is exact for every object that is not newer than the cached record's snapshot.
