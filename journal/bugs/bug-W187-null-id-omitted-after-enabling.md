# W187: another S3 gateway omits the id `null` for 1 s after versioning is first configured (open)

**Found by** a model-made tester, as a lead. With two gateway processes, a get and a copy of an earlier object through the second omitted `x-amz-version-id` and `x-amz-copy-source-version-id`.
The gateway that changed the configuration stated `null` at once, and the other one after 1.1 s.

**Cause.** `findVersionID` accepts a cached configuration that is up to 1 s old and not older than the object. That determines every numeric id, but not whether versioning has been configured since.

**Open.** No fix was tried. Requiring a configuration from the read's snapshot adds a second read to nearly every get and head of an unversioned bucket while the cluster commits.
A fix without that cost reads the bucket's record in the object's request, which `Client.Open` cannot, and a token inside the bucket may not. The body is right, no other id is stated, and `versionId=null` works at once.

**Test.** `TestKnownIssueOtherGatewayOmitsTheNullIDAfterVersioningIsEnabled`, an expected failure.
