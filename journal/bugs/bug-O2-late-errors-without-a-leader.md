# Concurrent readiness probes failed late

**Found by** a model-made test of membership. Without a quorum, concurrent `/readyz` probes took up to 4 s to fail. The manual promises 2 s.

**Cause.** A probe had no deadline of its own. It waited for a read round in progress, and then for its own. The first caller of a round also ran it, whatever its deadline.
Fixing only the latter, as first guessed, changed nothing.

**Fix.** A probe has a timeout of 2 s, and a caller with a deadline leaves the round to another goroutine. That also bounds the quorum probes of watches. It costs such callers one goroutine handoff.

**Test.** `TestConcurrentReadinessProbesFailWithinTheirTimeout`. The reproduction script `readyz-exceeds-timeout` passes, with 2.0 s for all 20 probes.
