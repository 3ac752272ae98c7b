# H125: an S3 put across `cluster resume` got 400

Found by a model-made tester. A put of 40 MiB had sent half of its body when all nodes were killed. It ended with `InvalidArgument`, which no SDK repeats. On 0.5.0 it succeeded.

**Cause.** A resumption now counts as a recovery, whose digest is in the signature of every upload token. A wrong signature was `invalid_argument`.

**Fix.** In a cluster that has had a recovery, a well-formed token with a wrong signature gets `upload_expired`, which S3 callers receive as 503.

**Cost.** There, another principal's token gets that code too, and the message names both causes. Trying the earlier digests would separate them, but a node publishes only their sum.
An upload across `rotate-key --retire` still gets `invalid_argument`, as in 0.5.0.

**Test.** `TestForcedRecoveryRefusesReferencesToTheDroppedHistory` demanded the former code, and now demands the new one. The tester's script gets 503.
