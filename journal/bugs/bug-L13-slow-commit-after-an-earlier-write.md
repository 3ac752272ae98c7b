# A slow commit was refused for a write that preceded it

**Found by** a model-made test of recent fixes. A client put a key through one node, and then sent a JSON `Commit` of it through another, with a gap of 1.2 s in the body. It got 503.

**Cause.** The [guard](bug-L13-startup-and-commit-body.md) began with the node's known version, which may lag, so the earlier put counted as newer.

**Fix.** If the body is incomplete after 100 ms, the node reads a fresh version in the background. It counts only if it arrives before the stall threshold.
A read before every body, as for an HTTP put, was rejected: it would add a read round to every gRPC commit. The cost is one timer for each.

**Test.** `TestCommitWithAStalledBodyReplacesAnEarlierWriteThroughAnotherNode` failed before. The reproduction script `slow-commit-refused-for-earlier-write` passes.
