# W187: another S3 gateway omits the id `null` for 1 s after versioning is first configured

**Found by** a model-made tester, as a lead. With two gateway processes, a get and a copy of an earlier object through the second omitted `x-amz-version-id` and `x-amz-copy-source-version-id`.
The gateway that changed the configuration stated `null` at once, and the other one after 1.1 s.

**Cause.** `findVersionID` accepts a cached configuration that is up to 1 s old and not older than the object. That determines every numeric id, but not whether versioning has been configured since.

**Fix.** The first two changes of a bucket's versioning, and their repetitions, wait for the cache's duration before they answer. Later changes affect no id of an earlier object.

**Rejected.** Requiring a configuration from the read's snapshot adds a second read to nearly every get and head of an unversioned bucket.

**Test.** `TestOtherGatewayStatesTheNullIDOnceVersioningIsEnabled`.
