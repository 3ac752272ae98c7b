# L141: the steps of a large revert deleted a copy inside the directory

**Found by** a model-made tester of [L97's fix](../batched-revert.md), on real processes. `revert acme/inbox -r --batched --into acme/inbox/copy` succeeded.
The second step, `rm acme/inbox -r --batched`, then deleted the current objects and the copy, and only the third step refused the nested prefixes. Without a retention, both states are gone after the read window.
Only the text of the steps said "outside", and a token for just that directory can write nowhere else.

**Fix.** `ValidateBatchedRevert` refuses a destination inside the source, so the first step fails, before any write.

**Cost.** A batched revert of a tenant into a subdirectory of that tenant worked in 0.6.0, and must now go subdirectory by subdirectory. The atomic revert still accepts such a destination.

**Not refused.** A destination that encloses the source survives the second step. A copy that was not empty adds its other objects to the directory, since a repeated first step looks the same.

**Test.** `TestBatchedRevertThatCanReplaceAnObjectIsRefused`, for the server and the Go client.
