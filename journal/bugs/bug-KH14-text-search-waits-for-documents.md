# KH14: text searches wait for a document that cannot be extracted yet

A model-made review of the journal listed this. Since [H12](bug-H12-one-body-stops-a-partition.md), only the scopes that hold such a document wait. After a restart they have no older answer either, and get `index_unavailable`.

**Open** (`TestKnownIssueTextSearchAfterARestartWaitsForAFailingBody`). An answer that counts the document as pending would change over time at one version, and [differ from a rebuild](../deferred-documents.md).
Persisting the last complete generation beside the partial one would keep the older answer, at up to twice the disk space.

**A failed attempt.** While a document has failed, `selectCheckpointLocked` persisted the last complete checkpoint instead of the newest. That passes the test above and the other tests of the builder, and was not kept.
By reading, one unreadable body then stops the persisted state of all tenants in the partition: its bindings keep purged keys on disk, and each restart begins at that version and needs a scan.
Writing the fallbacks of a handover at every persist would avoid that, but needs a new field in the manifest, and an erasure that covers them.
