# L59: a whole restore erased retained history without a question

**Found by** a model-made tester. A token without `admin` deleted all objects and restored any backup. The retentions, their history and the quotas were gone.

**Cause.** A store counted as empty if it had no current object, and the restoring token could write every hidden key.

**Fix.** If the store has a retention, a versioning rule or a quota, `BeginHistory` needs the right `admin` and `allow_erasure`. It checks that at the version at which it found the
store empty, and the leader refuses the call after any later commit. A new fence of all keys needs `admin` then too, since a forged marker would otherwise skip `BeginHistory`.
The command checks first, also against nodes of 0.5.0, and reads `yes` or takes `--yes`. `BeginHistory` and both imports are audited, without their pages.

**Rejected.** Keeping the destination's history beside the imported one: their versions belong to two histories.

**Cost.** A restore in place needs `admin` and a confirmation. The command of 0.5.0 is refused there.

**Tests.** `TestWholeRestoreErasesPoliciesOnlyForAConfirmingAdministrator`, `TestRestoreDestroysNothingWithoutConfirmation`. The reproduction script
`restore-by-writer-erases-retained-history` passed. It stops at the question; the first test shows that a confirming writer is refused too.
