# H166: the browser recipe gave up after an unknown outcome, and resent at a quota

**Found by** a model-made tester, on real processes. With the leader paused for 6 s, `uploadFile` threw although the file may have been committed. At a full quota it resent the commit for 5 minutes.

**Cause.** It chose by the statuses of the paths under `/v1/`. `Commit` has those of Connect: 500 for `outcome_unknown`, and 429 for `quota_exceeded`. The manual named only the former set.

**Fix.** It also resends after 500, which is safe with the same id and snapshot, and never after `quota_exceeded`. The manual has both sets.

**Cost.** An internal error that recurs is reported after 5 minutes. The TypeScript and shell examples still resend at a quota, for at most 7 s.

**Test.** `TestBrowserUploadResendsAfterAnUnknownOutcomeButNotAtAQuota` failed without either half of the fix. Both scripts of the tester pass.
