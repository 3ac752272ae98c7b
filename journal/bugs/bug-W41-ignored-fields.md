# W41: a node ignored the fields of a newer client

Found by a model-made tester. On a cluster of 0.4.0, `quire search --content-type` listed every object and exited with 0.
By the schema, that release also ignores the version of a delete, the past source of a copy and the lifetime of a token.

**Cause.** A protobuf decoder skips unknown fields. Only JSON refused them.

**Fix.**

| Node | Rule |
|---|---|
| 0.4.0 or earlier | The clients send it only `GetEndpoints` and, in Go, `GetClusterStatus`. Go knows it by its handshake, the others by the missing lineage |
| 0.6.0 and later | It refuses a request with an unknown field, at any depth and on every protocol. Reserved fields, which old clients send, pass |
| 0.5.0 | Go compares each request with that release's schema, before it is sent and for each connection. One with a later field or enum value goes to another node, or fails with `unavailable`. Python and TypeScript set only `history_snapshot`, and require its confirmation |

A confirmation in the response, which the tester suggested, comes too late for a delete. A list of the significant fields for 0.4.0 would include `guard_version`, and thus nearly every commit.
For 0.5.0, the frozen table lists what the release knows, so a field that is added later is refused without anyone remembering it. `isSafeToIgnore` exempts the flags that waive a check which 0.5.0 lacks, and a `history_snapshot` that is not above the snapshot.
The check covers the node that gets the request. A replica of 0.5.0 behind an upgraded gateway still answers as that release does.

**Cost.** The new CLI no longer backs up a cluster of 0.4.0. Until one node is upgraded, new clients cannot read past versions, back up history or restore, and a new `quire-s3` cannot write with a token inside a bucket. A node walks the tags of each request once more; that was not measured.
A later client must omit even an advisory field for a node of 0.6.0, whose release its handshake states.

**Tests.** The conformance case `LegacyNode`, which failed in all three languages, and `TestNodeRefusesAFieldOfALaterRelease`. The mocks of the Go and Python tests passed for 0.4.0, and now state a release.
`TestClientSendsNoFieldThatANodeWouldIgnore`, `TestRequestWithANewFieldGoesToTheUpgradedNode` and the case `NodeOfPreviousRelease` cover 0.5.0. The reproduction script `new-client-drops-filter-on-old-cluster` passed on a real 0.4.0.

Reading the client showed that it also dropped `depends_on_versioning` itself, when it resent a commit after a newer write: `TestResendAfterANewerWriteKeepsTheVersioningDependency`.

On three real nodes of 0.5.0, reads at a past version were refused in all three languages, and succeeded once one node was upgraded. That run also refused a plain backup, whose pins asked for a fresh `history_snapshot`
that they do not need: `TestBackupOfThePreviousReleaseSendsNoFieldThatItIgnores`.
