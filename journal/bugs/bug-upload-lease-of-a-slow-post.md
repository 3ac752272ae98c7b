# The handle of a slow HTTP upload expired early

**Found by** a model-made test of the clients. With a lease of 30 s, a `POST /v1/uploads` took 9 s, and a commit 24 s after its response got `upload_expired`.

**Cause.** The lease began with the first part, or with the latest periodic renewal, and the response does not state what remains.

**Fix.** The node renews the lease before it answers, if the transfer took over a second. That costs one log entry.

**Test.** `TestLeaseOfASlowUploadBeginsWithItsResponse` failed before. The reproduction script `http-upload-handle-expires-early` passes.
