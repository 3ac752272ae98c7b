# L66: a repeated upload stored only the remainder of its file

Found by a model-made tester. The link failed during an upload with a checkpoint, and the caller repeated the call with the same open file, as the manual said.
Of 30 MiB, Go committed 10 and Python 18, with a valid digest. TypeScript uploaded an empty body from a closed generator.

**Cause.** Nothing rewound the source. Its remainder differed from the checkpoint, which is also how a changed file looks.

**Fix.** Each entry point checks the source before it reads a byte.

| Source | Rule |
|---|---|
| Seekable (Go, Python) | A failed call seeks back, with or without a checkpoint. With a checkpoint, an offset other than 0 is refused |
| A stream or iterator that an earlier upload has read | Refused. The clients remember it by a weak reference. Go refuses only with the same checkpoint file, since its readers are often pooled and reset |

Rewinding alone misses an upload that succeeded and is repeated after a failed commit. Comparing the first part with the checkpoint misses a call that stored no part, and a file of zeros.

**Limits.** A new wrapper around a half-read stream looks like a new body, and so do Python's built-in iterators, which have no weak references. `ExpectSize` or `ExpectSHA256` catches that in Go.

**Cost.** A program that uploads from an offset with a checkpoint needs an `io.SectionReader`, and one that resets a wrapper needs a new one.

**Tests.** `TestRepeatedPutStreamStoresNoRemainder`, and the conformance case `RepeatedUpload`, which failed in all three languages. The tester's script stored both files whole.

**Two more cases in Python**, found by a model-made tester of this fix. A gzip file over a pipe states that it can seek, its rewind failed silently, and the repetition stored 6 of 10 MiB; such a source
is now refused. And the probe itself raised for a member of a streamed tar archive, which 0.5.0 accepted. `test_source.py` has both. By reading, Go also ignores a failed rewind, which matters only without a checkpoint; that is open.
