# L62: `--keep 1m` meant a minute

**Found by** a model-made tester who compared the flags with those of restic, where it means a month. The prune removed all earlier snapshots, and exited with 0.

**Cause.** The flag took Go's duration syntax.

**Fix.** `--keep` refuses the unit `m`, and names `d`, `h` and `s`. Reading it as a month was rejected, since it means minutes in every other flag.

**Cost.** A script with `--keep 90m` must write `1.5h`.

**Tests.** `TestBackupVerifyAndRestore`. The reproduction script `keep-month-suffix-means-minutes` passes.
