# W32: a conflict between erasures was a 500

**Found by** a model-made tester. Over HTTP and gRPC the response lacked its outcome.

**Cause.** The conflict named a hidden key, which is not UTF-8, in a protobuf string.

**Fix.** A conflict on an erasure names the object's key or prefix, and one on a retention or a purge names nothing. This costs nothing. A watch with `includes_hidden`
had the same fault over HTTP, and [is now refused](bug-H70-hidden-watch-over-http.md).

**Tests.** `TestConflictsWithErasuresAndPurgesNameNoHiddenKey`. The reproduction script `erase-conflict-is-internal-error` passes.
