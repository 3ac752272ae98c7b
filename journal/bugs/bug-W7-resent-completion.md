# A resent S3 completion got another result

Found by a model-made test of the connectors. A resend got 412 from its own object, or `NoSuchUpload` once the object had been moved or
the gateway upgraded. ListParts during a completion answered 200 without parts.

The only record of a completion was the object's metadata, in a form that had changed after 0.2.0. It was consulted only after
`NoSuchUpload`, and a failure of that read was taken for absence. ListParts read the upload and its parts at two snapshots.

The completing transaction now also writes a hidden receipt with the result. Every refusal of a completion looks it up first, and a failed
lookup is reported as such. The expiry of uploads removes a receipt after `--upload-expiry`. The object's metadata remains the fallback, in both
forms. ListParts uses one snapshot. An idempotency key was rejected, because voters keep its outcome for ever and it holds no ETag.

`TestResentCompletionGetsItsResultAfterTheObjectHasMoved`, `TestCompletionOfRelease020IsResent` and
`TestRequestsThatOverlapACompletionSeeOneState` show it. The reproduction scripts `s3-resent-completion-fails-its-own-condition`,
`s3-resent-completion-reports-no-such-upload` and `s3-list-parts-omits-acknowledged-parts` pass.

Cost: one small hidden key for each completion, for a week. Backups do not include it.
