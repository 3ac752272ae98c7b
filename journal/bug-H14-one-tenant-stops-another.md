# One tenant's upload stops another's work

**Found by** model-made tests of the clients and of the known limits. **Open.**

| How it shows | Cause | The fix to try | Test |
|---|---|---|---|
| While one upload of 1 byte is renewed, no chunk that was written after it is collected | The oldest renewed lease holds the lease floor of the whole cluster | Let a renewal protect only its own chunks, or bound the age of an upload | `TestKnownIssueRenewedUploadStopsTheCollectionOfOtherChunks` |
