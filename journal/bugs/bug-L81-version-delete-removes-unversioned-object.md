# L81: the delete of an absent version removed the current object

**Found by** a model-made tester. In a bucket whose versioning was never configured, DeleteObject and DeleteObjects with any numeric `versionId` deleted the key. A cleanup of noncurrent versions that
runs against a copy of a bucket does that. 0.5.0 has it too.

**Cause.** `addUnversionedDeletes` never read the id, and only its syntax was checked.

**Fix.** There, only `null` names the object. A number gets `NoSuchVersion`, as in a get.

**Rejected.** Succeeding without a write, as a versioned bucket does for a resend: here the version can never have existed, and the caller should learn that.

**Test.** `TestDeleteOfANumberedVersionSparesAnUnversionedObject`. The tester's script `version-delete-removes-current-object` passes (one run).
