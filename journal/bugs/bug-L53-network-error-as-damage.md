# L53: `--verify` called an intact file damaged after a network error

**Found by** a model-made tester, whose proxy closed connections without a response. The manual then said to delete the file.

**Cause.** `net/http` returns `io.EOF` for such a request, the SDK wraps it, and two readers tested for the end with `errors.Is`.

**Fix.** The S3 storage returns no error that wraps `io.EOF`, `io.ErrUnexpectedEOF` or a foreign `fs.ErrNotExist`. The readers compare with `==`.
`--verify` now also merges the log into the history, as a restore does. That step has no test of its own.

**Cost.** `--verify` of a cluster with history takes the time and temporary space of that merge.

**Tests.** `TestBodyReaderReportsNoDamageForAClosedConnection`, `TestS3Faults/ClosedConnectionIsNotTheEndOfAFile`. The reproduction script
`backup-verify-reports-network-error-as-damage` passes, also with `--encrypted`.
