# W41: a node ignored the fields of a newer client

Found by a model-made tester. On a cluster of 0.4.0, `quire search --content-type` listed every object and exited with 0.
By the schema, that release also ignores the version of a delete, the past source of a copy and the lifetime of a token.

**Cause.** A protobuf decoder skips unknown fields. Only JSON refused them.

**Fix.**

| Node | Rule |
|---|---|
| 0.4.0 or earlier | The clients send it only `GetEndpoints` and, in Go, `GetClusterStatus`. Go knows it by its handshake, the others by the missing lineage |
| 0.6.0 and later | It refuses a request with an unknown field, at any depth and on every protocol. Reserved fields, which old clients send, pass |
| 0.5.0 | **Open.** It knows every field that Python and TypeScript set, but not Go's `history_snapshot`, `depends_on_versioning` and `SetRestoreFenceRequest.snapshot` |

A confirmation in the response, which the tester suggested, comes too late for a delete. A list of the significant fields for 0.4.0 would include `guard_version`, and thus nearly every commit.
Refusing 0.5.0 in the same way would fail every `SnapshotAt` and backup until the last node is upgraded. Such a node answers as it does to its own clients, so the fixes behind those fields wait for the upgrade.

**Cost.** The new CLI no longer backs up a cluster of 0.4.0. A node walks the tags of each request once more; that was not measured.
A later client must omit even an advisory field for a node of 0.6.0, whose release its handshake states.

**Tests.** The conformance case `LegacyNode`, which failed in all three languages, and `TestNodeRefusesAFieldOfALaterRelease`. The mocks of the Go and Python tests passed for 0.4.0, and now state a release.
`TestKnownIssueClientAcceptsAReadThatIgnoredItsHistorySnapshot` shows the open part. The reproduction script `new-client-drops-filter-on-old-cluster` passed on a real 0.4.0.

Reading the client showed that it also dropped `depends_on_versioning` itself, when it resent a commit after a newer write: `TestResendAfterANewerWriteKeepsTheVersioningDependency`.
