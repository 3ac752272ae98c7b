# A presigned listing of one prefix listed the bucket

**Found by** a model-made check with boto3, whose default for presigned URLs is Signature Version 2. That version signs a fixed set of
parameters, which lacks `prefix`. The holder of a URL for `public/` blanked it and got every key.

**Fix.** Version 2 is refused for each listing of buckets, objects, versions or uploads. The error names the client setting.
The rule lists the two bucket reads that stay allowed, so a future listing is refused by default.

**Rejected.** Refusing only a URL with `prefix`: the holder removes it. Refusing all of Version 2: boto3's default URLs for
objects would break, although method, key, upload, part and all `x-amz-` values are signed.

**Not detectable.** Version 2 does not sign `Range` or `If-*`, and the URL has no trace of them. The manual says so.

**Test.** `TestSignatureVersion2GrantsNoListing`.
