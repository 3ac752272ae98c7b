# H54: after one read error of `manifest`, the versions of its log were refused

**Found by** the model-made test `TestEachSavedStateRestoresDespiteErrorsAndKills`, which failed in 2 of about 25 runs, both with seed 2: a version that a follower had reported as saved
got "manifest is missing", or was not restorable.

**Cause.** A snapshot renames an unreadable `manifest` to `manifest.damaged.N`. If that snapshot then fails, and `manifest.V` was never written, the log has no other base.
`--at` accepted such a file for its own version once it was readable again, but not as the base of a log. The failed runs did not list their files, so this cause is from
reading the code; the new test has the same error.

**Fix.** The search for a base includes those files. A restore without `--at` uses the newest snapshot, with a warning, if the update is still unfinished and every renamed manifest is readable.
Otherwise a later snapshot may be hidden, so it refuses.

**Cost.** One more listing for each search that passes the latest manifest.

**Tests.** `TestLogRestoresFromAManifestThatWasUnreadableOnce`, which fails without the fix. With the fix, seed 2 of the unchanged workload passed 320 runs.
