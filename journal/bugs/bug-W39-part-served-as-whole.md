# W39 and KW9: five ways around the fence of a restore

**Found by** model-made testers; KW9 was a known issue. Each served a part of a restored prefix as the whole.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A refused run ended another run's fence | Both had the same source | A fence has an id, and a slower run joins it ([L57](bug-L57-repeated-restore.md)) | `TestSlowerPrefixRunJoinsTheFenceOfAnother` |
| A search on a node with a slow disk | A heartbeat brought the version before the map, and only read rounds brought the epoch of the fences | The published watermarks have that epoch | `TestNodeThatStoresTheMapSlowlyServesNoPartOfARestore` |
| A waiting watch delivered the first commits | Its check after the call used an older map | It first learns the fences of its last commit | The same |
| `usage`, and by reading `ExportHistory` and the cursors of `ListVersions` | Methods were fenced only if they were listed | Every method is fenced and audited unless `policies` exempts it | `TestEveryRPCHasAPolicy`, `TestFenceCoversEveryKeyOfARequest`, `TestFenceAppliesAtOnceOnEveryNodeAndOnlyToItsPrefix` |
| The versions within a restore were readable after 32 later ones | The map drops old fences | A read below the map's horizon consults the records and the audit log ([L58](bug-L58-backups-lack-fences.md)) | `TestVersionsWithinAPrefixRestoreStayRefused` |

`SetQuota` had reported a false `precondition_failed` under a fence of all keys. It now gets `unavailable` there (`TestFenceOfAllKeysRefusesAQuotaAsUnavailable`).

**Rejected.** Merging two old fences into one keeps the map bounded, but refuses the retained history of other tenants.

**Cost.** A watch takes a read round if its commit is newer than its node's known version. After each change of a fence, the first read below the horizon on each node lists the
records, and the audit log if the map has dropped a fence. A voter of 0.5.0 sends no epoch, so the second row needs all voters upgraded.

**Scripts.** The reproduction scripts `refused-prefix-restore-ends-fence-of-another-run`, `search-passes-restore-fence` and `usage-counts-unfinished-restore` passed.
