# An S3 completion dropped a part that had just been replaced

Found by a model-made test of the clients. A part was uploaded again during a completion. Both got 200, and the object had the old part. The completion
checked the parts only at the snapshot of its assembly. Its transaction now checks them again, which costs one listing, and answers `InvalidPart`.
`TestCompletionFailsIfAPartIsReplacedDuringIt` shows it.
