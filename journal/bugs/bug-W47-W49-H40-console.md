# W47, W48, W49 and H40: wrong and stale views of the console

**Found by** a model-made tester in a browser. The bugs have no reproduction scripts.

| Id | Effect | Cause | Fix |
|---|---|---|---|
| W47 | Tenants omitted the quota of the whole store, of a token's own prefix and of an empty folder | It showed only `ListUsage`, which lists child folders with objects | It also reads `ListQuotas`, and shows the prefix's own quota as Total |
| W47 | 29 of 100 was 28% | `100 * (29 / 100)` is below 29 in floating point | Integer arithmetic |
| W48 | The listing kept the old row after a restore | Only the details were loaded again | The page of the listing is too |
| W48 | Retry showed each version twice | A second call could fail after the rows were added | Both calls precede the change |
| W48 | The key `acme/z` was shown as `Acme/z` | CSS capitalized the first letter of each message | That rule is gone |
| W49 | Deleted listed erased versions, which cannot be restored | `listDeletes` ignored the erasure of the deleted object | The node omits a key without any other retained version. Restore takes the newest one that is not erased. The first fix also hid keys with an earlier version |
| W49 | Deleted listed a bucket's marker | The S3 gateway deletes it at the bucket's first put | The console omits a deleted key `NAME/` with the marker's content type |
| H40 | A prefix token got "Permission denied" | The console did not know the prefix | `GetEndpoints` returns it, and Objects and Tenants open there |
| H40 | The suggestion after an empty search dropped the filters | It named three parameters | It keeps all |
| H40 | `--at` refused a copied version | It had thousands separators | Versions are plain digits |

**Cost.** One response field. Through a node of 0.5.0, a prefix token still starts at the root.

**Tests.** `browsertest/{tenants,history,secured,versions}.test.js` in Chromium, and `TestDeletedObjectsExcludeErasedOnes`.
