# L78: Go committed an empty body when a stream was uploaded again after a conflict

Found by a model-made tester of [L66](bug-L66-repeated-upload.md). A program passed its standard input to `Upload`, the commit aborted, and the repetition committed 0 of 600,000 bytes.
That took a loop around `Begin` and `Commit`, or a `Transact` whose attempts put different keys.

**Cause.** The client forgot a reader once `Upload` had succeeded, since a `tar.Reader` is the body of each member, also of an empty one.

**Fix.** An empty `Upload` refers to the last one that read bytes of the same reader. Its commit fails with `ErrInvalidArgument` unless that one is committed or in the same transaction. `PutStream` applies the same rule.
Marking the reader when a commit fails, as the tester suggested, misses a caller that fails before `PutUpload`. Refusing in `Upload` would break an archive whose members share a transaction.
Python and TypeScript already refused an exhausted source, which a pipe and a stream confirmed on a real node.

**Cost.** A program that discards an `Upload`, and then reuses its reader for an empty body, needs `ExpectSize(0)`. Each upload of a reader that cannot seek keeps a small record until the reader is collected.

**Limits.** After a commit that succeeded, the same reader may be empty again, like the next member of an archive. A new wrapper is a new reader, as in L66.

**Tests.** `TestCommitRefusesTheEmptyRemainderOfAnUncommittedUpload` failed before the fix, and `TestUploadAcceptsAReusedReaderWithAnEmptyBody` has the accepted cases. The tester's script passed: the commit is refused.
