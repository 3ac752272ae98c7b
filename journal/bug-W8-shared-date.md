# S3 date conditions missed a change within one second

An earlier model-made check had recorded this. After a delete and a put in one second, or a native overwrite once the read window had passed, the first
body's date gave 304, spliced two bodies, or allowed an overwrite. Nothing remembered that the key had had another version in that second.

A caller can hold such a date only if a gateway stated it before the second was over. So the gateway now commits a hidden record of the key, version
and second before it states a date that is under 2 s old, and date conditions consult the records. After a minute a record is removed, unless a later version has its
second. If the record cannot be committed, the response has the second before, which no condition accepts.

Rejected:

- Treating an equal date as modified, for all or for native objects: every unchanged one would get 412.
- Always stating another date for a new object: `Last-Modified` would change without a write, and a condition right after a put would fail.
- Waiting for the end of the second: rclone reads each object after its put.
- Recording the predecessor at each write: every native write would have to read, and deletes would need lasting tombstones.

`TestSharedDateIsDetectedAfterTheReadWindowByAnotherGateway` and the case "S3 delete and put" of `TestDateConditionsDetectTwoChangesInOneSecond` show it.
The reproduction script `s3-date-conditions-miss-change` passes in both variants.

Cost: one commit for the first read, listing or copy result of a new object at each gateway, and one read for a date condition that passes.
Dates come from wall clocks, so a native write that is stamped over a second in the past, by a slow clock or a delayed commit, is detected only within the read window.
`TestKnownIssueNativeWriteWithAnEarlierDate` shows that.
Backups at first lacked the records: see [that bug](bug-restore-and-hidden-records.md).
