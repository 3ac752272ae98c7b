# SEC15: the audit log stored a secret that was passed to `token revoke`

**Found by** a model-made tester. `token revoke SECRET` is the natural command for a leaked secret. It was refused, and the still valid secret stayed in the audit log for 400 days.

**Cause.** The request is recorded before it is validated, on the assumption that no administrative request has a secret.

**Fix.** `redactSecrets` runs on every record, at the one function that stores them. It replaces an `access_key_id` or `replaces` that is no access key id, which
covers the root token, and anything with the form of a token's secret in any field. The listing applies it again, for records of 0.5.0. Their bytes stay on disk, so the changelog says to revoke such tokens.

**Rejected.** Revoking the token that the secret belongs to. It would be a feature, and the root token, which cannot be revoked, needs the redaction anyway.

**Not covered.** A root token in a free-text field such as `description`: it has the form of any SHA-256 digest.

**Test.** `TestAuditLogStoresNoMisplacedSecret`. The reproduction script `audit-log-stores-token-secret` passes.
