# A restore changed ETags and `Last-Modified`

Found by a model-made test of the operator's tools. The HTTP ETag covers a content type only if a caller stated it, and a restore
stated every type. S3's `Last-Modified` is the change time, which no put could state. Backups had neither fact.

Tables of format 3 store both. `Put` and `Transfer` have fields that reproduce them, for tokens without a prefix. The objects of an
older backup count as having detected types. For 0.2.0 their change time is the write time, as in an upgraded cluster. A backup of
0.3.0 cannot give its change times back, nor the ETag of an object whose stated type equals the detected one.

Keeping the date alone would have added a wrong answer: a client that had cached a later version, which the restore drops, got 304 for
the older body. Each version gap therefore records its time, and the S3 gateway treats a date between an object's `Last-Modified` and
the latest gap as modified. That covers forced recoveries too.

Tests: `TestRestoreKeepsChangeTimesAndDetectedTypes`, and `TestRestoreKeepsLastModifiedAndMatchesNoDroppedDate`, which showed that
304. Every restore test of the backup package now compares both attributes. The reproduction script `restore-changes-etag` passes.

Cost: the first update of an older backup writes all packs again, from its own files. An S3 condition with a date later than
`Last-Modified` takes one more snapshot.
