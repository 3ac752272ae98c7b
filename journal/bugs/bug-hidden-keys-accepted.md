# User requests could name hidden keys

A lead of a model-made test of the clients. A key that starts with the hidden prefix passed validation, although listings and backups omit it, and an S3 copy
source could name an upload's part. HTTP `PUT`, `put`, `cp`, `mv` and S3 copy sources now refuse such a name as invalid UTF-8
(`TestHiddenDestinationIsRefused`, `TestNoBodyOrTrailerIsIgnored`, `TestCompletionFailsIfAPartIsReplacedDuringIt`).
The Go client still accepts it, because the S3 gateway writes those keys through it with the caller's token.
