# L44: a listing of versions repeated a key after a deleted `null` version

**Found by** a model-made tester. A job that keeps two versions of each key deleted the last entry of a page, met the newer versions again, and deleted them all.

**Cause.** The marker `null` has no position of its own. If that version was gone, the next page began with the key's latest one.

**Fix.** `NextVersionIdMarker` is always the version's number, which also survives a new `null` version. For a client that builds the marker from the last entry, the
gateway finds the erased write. If even that has expired, it skips the key.

**Cost.** S3 states `null` there. Clients treat the marker as opaque.

**Tests.** `TestListingContinuesAfterADeletedNullVersion`. The reproduction script `version-listing-repeats-after-null-marker` passes.
