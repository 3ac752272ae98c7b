# SEC13: the privileges of a restore outlived it

**Found by** a model-made tester. After restoring a followed backup, a token without `admin` purged history and emptied the audit log. Any token without a prefix passed every quota
by setting `ignores_restore`.

**Cause.** Two checks stood for "is restoring". One compared a name that the map kept after the end, and the other trusted the request.

**Fix.** `Gateway.FindOwnRestore` grants both. It needs an active fence that covers the keys, in a fresh map. For the fence of all keys, the caller is root or has begun the latest
history, and no such fence has ended since. The map never drops the last ended one, so neither a new fence nor 32 others bring the privileges back.

- Every hidden key outside a bucket is a control key, except for four prefixes that the S3 gateway writes, versioning rules and the fence key of `import`.
- A whole restore can add audit records, but not change or delete one.
- The restore of a prefix can write only its own record, and that cannot hide versions from before its fence.

**Rejected.** An owner for the fence of a prefix. Every token that could use that fence for its quota exemption can also begin one, in an audited call, and an owner would keep
another operator from resuming.

**Cost.** One read round for each commit of a restore that writes control keys, or any key in a cluster with quotas. A client can no longer write arbitrary keys under the hidden prefix `/`.

**Tests.** `TestRestorePrivilegesEndWithTheFence`, `TestPrefixRestoreHasPrivilegesOnlyUnderItsFence`. The reproduction scripts `restoring-token-keeps-root-exemption` and
`restore-flag-disables-quotas` passed.
