# The old cluster key undoes the revocation by a new one

A model-made audit listed both parts from the manual and the journal. Both repeat in the simulator, and both stay open. No fix was attempted.

## A return to the old key

A restart of all nodes with a new key invalidates every token. A restart with the old key makes them valid again, unless a token was created in between.

The cluster sees the same starts when an operator deploys a wrong key file and corrects it. [H29's first fix](bug-H29-H30-key-rotation.md) recorded whichever key the nodes ran with, and a tester lost every token that way.
So no rule that depends only on the starts is right for both. A token's creation is the operator's evidence that the new key is intended.
The return also needs the operator to put the old key on the nodes, which gives its holder root access whatever happens to the tokens.

`TestKnownIssueOldClusterKeyUndoesTheRevocationOfANewOne` shows it. `TestTokensCountAsRevokedUnderAnotherClusterKey` requires the opposite of the same starts.

## A loopback directory of release 0.3.0

That release stored [nothing that depends on the key](bug-restart-without-key-serves-as-root.md). With a loopback address its directory equals that of a development cluster, which must start without a key.
The first start of a later release with the key protects it. `TestKnownIssueLoopbackDirectoryWithoutAMarkerStartsWithoutItsKey` shows the start before that, on a directory whose marker it has deleted.
