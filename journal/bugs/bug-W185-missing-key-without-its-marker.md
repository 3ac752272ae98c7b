# W185: an S3 404 beside the deletion of a delete marker named no marker

**Found by** a model-made tester, as a lead. On real processes, one client created and deleted the marker of a key for 10 s while four read it. 251 of 3,447 responses with 404 lacked `x-amz-delete-marker`.
That states that the key has no version, and it had an object or a marker throughout.

**Cause.** A get or head finds the key absent, and then looks for a marker at a later snapshot, where the object was current again.

**Fix.** `objectSource.runRead` repeats the read if the latest version is an object. The earlier snapshot is no alternative: an erasure also hides the marker there.

**Cost.** A read that loses the race takes another attempt. After eight lost attempts in a row it gets 503, which SDKs retry; 0.6.0 sent the 404 without the header. Without a bound, a writer could keep a read from ever ending.

**Test.** `TestReadBesideTheDeletionOfAMarkerIsRepeated`.
