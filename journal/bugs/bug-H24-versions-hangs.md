# H24: `versions` never answered for a key with many erased versions

**Found by** a model-made tester. A key with 300,000 erased writes gave `unavailable` after 10 s.

**Cause.** Erased writes did not count toward a page, and each query read 32.

**Fix.** A page ends after 2,048 of them, with a cursor, and its queries grow as it skips. A page may thus be empty and have a cursor.

**Tests.** `TestPageOfVersionsEndsAmongErasedWrites`. The reproduction script `versions-hangs-on-erased-versions` passes.
