# KH14: text searches wait for a document that cannot be extracted yet

A model-made review of the journal listed this. Since [H12](bug-H12-one-body-stops-a-partition.md), only the scopes that hold such a document wait. After a restart they have no older answer either, and get `index_unavailable`.

**Open** (`TestKnownIssueTextSearchAfterARestartWaitsForAFailingBody`). No fix was tried. An answer that counts the document as pending would change over time at one version, and [differ from a rebuild](deferred-documents.md).
Persisting the last complete generation beside the partial one would keep the older answer, at up to twice the disk space.
