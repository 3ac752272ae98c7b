# Transact panicked without commit gateways

**Found by** a model-made test of the clients: with every commit gateway down, a context that ended between two reads crashed the caller.

**Cause.** `PickCommitGateway` returned nil and replaced the node that had granted the turn. The end of the unused turn was then sent to nil.

**Fix.** It keeps the current node when there is no commit gateway. The client's other direct uses of a gateway check it first. No cost.

**Test.** `TestTransactReturnsAnErrorWithoutCommitGateways` panics without the fix. The reproduction script `transact-panics-without-gateways` passes.
