# A cluster that was refilled without a restore accepted its predecessor's versions

The manual had admitted it, and a model-made test reproduced it with `export` and `import`: a read at an old version returned other
data, a watch skipped changes, and a commit passed on a stale read. Every cluster counted from 1, and a version is a plain number.

A new cluster now starts with a version gap, like a restore. Its first map has `needs_initial_gap`, and the gate that holds back a leader
after a forced recovery holds it back until the gap is in the log, so no interruption of `cluster init` can skip it. Version 1 stays
valid as the empty store. Jumping in `import` alone was rejected, because S3 tools and plain puts refill clusters too.

`quire dev` sets `CountFromOne` and keeps the small numbers of the manual's examples, so two development clusters still share versions.

Test: `TestNewClusterRefusesVersionsOfAnyOther`. The reproduction script `refilled-cluster-accepts-old-versions` passes. The Go
examples, the node's tests and the in-process test cluster use literal versions, and set `CountFromOne`.

Cost: versions have up to 15 digits, and up to 7 bytes as a varint. A program that assumes that the first commit has version 2 breaks.
