# Leads in backups that needed no change of the code

Model-made checks on real processes.

| Lead | Result |
|---|---|
| A follower with `--keep 1` across `cluster recover` from two old images | It took a snapshot and retained the earlier one. The latest state and the last dropped commit both restored with the expected keys. One run |
| A prefix restore that is paused for 13 s exits with "no progress" | Five of eight runs did. The pause outlasted `--timeout` during a commit, so `outcome_unknown` is true. The advised rerun finished each |
| `rsync` in the manual's order, beside a follower that prunes every 2 s | 11 of 24 copies lacked a pack, although `rsync` exited with 0. `--verify` and the restore refused each, and no restore had a wrong state. The program cannot see the copying tool, so the manual says to repeat the copy, and not to delete from the only intact one |
| A backup needs only `read`, although it has the audit log, which `audit --admin` shows only to `admin` | Refusing that would stop the backups of every existing read-only token, or drop the log from them. [The rights](../docs/security.md#rights) now state what `read` and `write` reach without a prefix |
