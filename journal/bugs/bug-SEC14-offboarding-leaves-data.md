# SEC14: a deleted and purged tenant left its uploads and share links

**Found by** a model-made tester who deleted, purged and revoked a tenant. The prefix's next owner completed and read an unfinished S3 upload, and a link of the
share recipe still served a document.

**Cause.** Both live outside the prefix: uploads under hidden keys, and shared copies under `shares/`.

**Fix.** After its commit, a purge deletes the upload state under the prefix if the prefix has no object. The deletion depends on the prefix and on the parts, so it
cannot race a tenant that writes. If it fails, the call reports `outcome_unknown` and says to purge again. The recipe stores its copies in the tenant, under `.shares/`.

**Rejected.** Deleting uploads at every purge: a nightly purge of a live tenant would abort its transfers. Deleting them with `rm --recursive`: a move or a
delete of a folder is a plain transaction, and should not read hidden keys.

**Two mistakes of the first form**, found by a model-made tester. A purge of the partial name `acme/.` matched the hidden directory of the live bucket, and deleted its uploads; the upload's scope must now lie
under the prefix. And a tenant that was emptied through S3 keeps a bucket marker, which counted as an object; it no longer does.

**Cost.** A purge of an empty bucket aborts its first upload, whose client gets `NoSuchUpload`. A purge makes one more listing. The recipe's handler needs a read-only token for the tenants, and not only for `shares/`; links made by a copy of the old recipe keep their old form.

**Two more triggers** were found by a model-made tester. An upload by a bucket's token into a purged subdirectory stayed, since its state belongs to the bucket. The purge now probes every enclosing scope, and
deletes the uploads and receipts whose key lies under the prefix. And a bucket's marker counted as an object under a partial name. `TestPurgeDeletesTheUploadsOfEnclosingTokens` covers both. The tester's script `purge-leaves-uploads` passes (one run).

**Tests.** `TestPurgeOfADeletedTenantDeletesItsUploads`, `TestShareLink`. The reproduction scripts `offboarding-leaves-multipart-upload` and `share-link-survives-offboarding` pass.
