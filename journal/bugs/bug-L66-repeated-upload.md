# L66: a repeated upload stored only the remainder of its file

Found by a model-made tester. The link failed during an upload with a checkpoint, and the caller repeated the call with the same open file, as the manual said.
Of 30 MiB, Go committed 10 and Python 18, with a valid digest. TypeScript uploaded an empty body from a closed generator.

**Cause.** Nothing rewound the source. Its remainder differed from the checkpoint, which is also how a changed file looks.

**Fix.** One guard in each client reads every source, and refuses a remainder with `invalid_argument`.

| Source | Rule |
|---|---|
| Seekable (Go, Python) | A failed call seeks back, and verifies that. An offset other than 0 is refused with a checkpoint, or if no byte follows |
| Any other but a list or array, which a failed call has read in part | Refused. The clients remember it by a weak reference, and Python a built-in iterator by its reference count |
| The same, read to its end | Refused if it is now empty. Go remembers only failed calls and [uncommitted uploads](bug-L78-empty-upload-after-conflict.md), since a `tar.Reader` is the body of each member, also of an empty one |
| A new wrapper, with the same checkpoint | Refused unless it begins with the 64 KiB that the failed call has read, or if it is empty and the checkpoint is not |
| A new wrapper in a transaction function that runs again | An empty upload is refused at a key where an earlier attempt put one with bytes |

Rewinding alone misses an upload that succeeded and is repeated after a failed commit. Comparing the first part with the checkpoint misses a call that stored no part, and a file of zeros.

**Limits.** Without a checkpoint, a new wrapper around a half-read stream yields the same calls and bytes as a new, shorter body, so no rule can separate them. Remembering the start of a failed body for each key was rejected:
it would refuse the next, different file of that name. Closing the source does not reach through a wrapper. With a checkpoint, a remainder passes only if it begins like the whole, as in a file of zeros. `ExpectSize` catches both in Go.
`TestKnownIssueNewWrapperAroundAHalfReadStreamStoresTheRemainder` shows the first.

**Cost.** A program that uploads from an offset with a checkpoint needs an `io.SectionReader`. A pooled Go reader, or a Python or TypeScript iterable that could start again, needs a new wrapper after a failure.
A checkpoint whose failed call is never repeated leaves about 100 bytes in the process.

**Tests.** `TestRepeatedPutStreamStoresNoRemainder`, and the conformance case `RepeatedUpload`, which failed in all three languages. The tester's script stored both files whole.

**Two more cases in Python**, found by a model-made tester of this fix. A gzip file over a pipe states that it can seek, its rewind failed silently, and the repetition stored 6 of 10 MiB; such a source
is now refused. And the probe itself raised for a member of a streamed tar archive, which 0.5.0 accepted. `test_source.py` has both.

**The second fix.** The first one recognized streams by their type, and in Go only with a checkpoint. Another model-made tester then uploaded an open file inside a transaction function: after a conflict the library ran it again,
and committed 0 of 600,000 bytes. The tests are in `uploadsource_test.go` and `test_source.py`, and the conformance cases `RemainderOfSource` and `UploadInRepeatedFunction`.
That tester's script now ends with a setup error at the refusal. A copy that expects it and seeks to 0 stored both files whole.
