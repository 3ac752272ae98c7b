# A put outlived the deletion of its bucket

**Found by** a model-made test of the clients. An S3 put had sent 4,000 bytes when its bucket was deleted and created again. It got 200, where the manual promises `NoSuchBucket`.

**Cause.** The HTTP server buffers the start of a body before the handler runs, so the put read the id of the new bucket.

**Fix.** A write also fails if CreateBucket wrote the bucket's record after the gateway's first sample of the version behind the request's header. That sample follows within about 50 ms, and costs no further read.

**Test.** `TestPutWhoseHeaderPrecedesItsBucketIsRefused` fails without the check. The reproduction script `small-put-survives-bucket-recreation` passes.
