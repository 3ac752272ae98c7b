# W186: an HTTP PUT that echoed `s3:promotion` returned an ETag that the object did not have

**Found by** a model-made tester, as a lead. On real processes, a GET of an undeleted S3 object and a PUT with its `Quire-Metadata` returned an ETag with which the next `If-Match` got 412.

**Cause.** The commit removes `s3:promotion` from a put, and the handler computed the ETag from the request's metadata.

**Fix.** The handler removes the name before the commit and the ETag. It costs nothing.

**Test.** `TestPutWithAnS3PromotionReturnsTheStoredETag`.
