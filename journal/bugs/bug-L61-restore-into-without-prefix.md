# L61: `restore --into` without `--prefix` copied every tenant

**Found by** a model-made tester. `restore --into acme/ --overwrite` deleted the keys of `acme/`, and gave its token the objects of all tenants.

**Cause.** An omitted `--prefix` meant the whole backup.

**Fix.** It is a usage error without `--all`, the flag by which other commands accept the whole store. That also applies without `--overwrite`, which exposes the same data.

**Rejected.** Defaulting `--prefix` to `--into` would silently change what an existing command restores.

**Cost.** A script that copies a whole backup under a prefix needs `--all`.

**Test.** `TestRestoreDestroysNothingWithoutConfirmation`. The reproduction script `restore-into-without-prefix-exposes-all-tenants` passed.
