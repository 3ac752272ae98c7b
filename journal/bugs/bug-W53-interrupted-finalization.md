# W53: after one call of `FinalizeUpgrade`, no node could go back, and the status did not say so

**Found by** a model-made tester during the first rolling upgrade between real releases. One HTTP call, as the manual describes it, left cluster version 5 for good. Release 0.5.0
refused every directory, every gated fix stayed off, and the status still offered the choice.

**Cause.** A finalization has [two steps](../cluster-version.md), and only the Go client's repetition took the second.

**Fix.** The leader takes the second step by itself once every directory requires the version. It never takes the first. Until then, the status says that no node can go back.

**Test.** `TestOneCallFinalizesTheUpgrade`. The tester's script passes.
