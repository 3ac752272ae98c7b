# A cut link between two gateways defeated a prefix lock

**Found by** a model-made reading of the code, and shown in a simulated cluster. With the link between the two followers cut and a writer at one of them, a recursive move was still retrying at its deadline of a minute.

**Cause.** A gateway sends a lock directly to every node, and ignores those that it cannot reach. `Transact` stayed at the gateway of its previous attempt, so every lock missed the writer.

**Fix.** After a conflict under a lock, `Transact` takes the next lock at another commit gateway. Relaying locks through a third node was rejected, since renewals and releases would need it too.

**Cost.** Such a move can take a few more attempts. A client that reaches only one gateway gains nothing.

**Test.** `TestRecursiveMoveCommitsBesideAWriterThatItsGatewayCannotReach` failed in two of three runs before. It was not tried on real processes.
