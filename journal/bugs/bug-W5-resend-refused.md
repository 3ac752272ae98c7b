# An identical resend got `id_reused` or `no_space`

Found by model-made tests of the operator's tools and of the connectors.

| Trigger | Cause | Fix |
|---|---|---|
| An upgrade | The write digest covered the detected type and the text flags, whose rules changed | It covers only what the caller sent. On a mismatch the gateway also tries the frozen formulas of the earlier releases |
| An upload handle after a restore | The handle failed its signature before the digest was computed, which stayed zero | The comparison reads the size and hash from the handle without verifying it. That can only return an existing decision |
| Full disks | Only a list of error codes led to a lookup | Every refusal does. For `unavailable` and `overloaded` it is limited to 200 ms and to chosen ids |
| Full disks and a large body, found by reading | The client failed in the upload | If the id is decided, the client sends the body's size, hash and first 512 bytes instead |

Skipping the comparison for outcomes of earlier releases was rejected: other writes would be reported as committed.

Tests: `TestDigestOfEveryReleaseMatchesOnlyItsWrites`, whose digests the code of 0.1.0 and 0.3.0 computed,
`TestResendOnFullDisksReturnsTheDecision` and `TestResendWithAnUploadHandleOfAnotherClusterReturnsTheDecision`. The reproduction
scripts `upgrade-resend-id-reused` (from all three releases), `restore-resend-upload-id-reused` and `txn-resend-refused-on-full-disks` pass.

Cost: two more type names in an upload handle, and a frozen copy of the type detection of 0.3.0.
