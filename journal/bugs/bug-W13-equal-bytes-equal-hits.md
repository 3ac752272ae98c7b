# Equal bytes and an equal type gave different hits

**Found by** model-made tests of search, of upgrades and of the commit path.

**How it showed.** A copy that replaced the content type kept the indexing of the old type. Documents that 0.2.0 had stored as
`application/octet-stream` were `not_text`. `application/x-binary` with a parameter or capitals was indexed. An upload whose first part had
under 512 bytes got another detected type than the same bytes in one part.

**Cause.** The index trusted two descriptor flags, which mixed the bytes, the types that the object had ever had, and the rules of the release that wrote it.
The upload's type came from its first part alone.

**Fix.** The index reads every body unless its type is `application/x-binary` or a new flag, `IsBinary`, proves that the bytes are binary. No earlier
release sets that flag, and no type changes it. The other flags only choose a queue. A part's token carries its share of the first 512 bytes, and `FinishUpload` detects the type from them.

Rejected: a longer list of legacy types, since any type can hide a document; reading the body during a copy, which puts a chunk read into the commit and
leaves old data wrong; refusing short parts, which the API allows.

**Cost.** The last free flag bit of the descriptor. Indexes are rebuilt after the upgrade, and each rebuild reads the first chunk of every binary object from 0.3.0 or earlier.

**Tests.** `TestHitsDoNotDependOnThePreviousContentType` and `TestDetectedTypeDoesNotDependOnPartSize` failed before. `TestSelectionDependsOnlyOnBytesAndType` replaces
the test of the text flags: it has the same cases, for each combination of old flags. The reproduction scripts `retyped-copy-keeps-old-indexing`,
`x-binary-with-parameter-is-indexed`, `upgrade-omits-generic-documents` and `core-3-short-first-part-changes-type` pass.
