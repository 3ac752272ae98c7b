# A repair copies far more than the live data (H20, partly fixed)

Found by the model-made check of a release, and explained by a model-made tester. Under overwrites of inline bodies, the repair of 9 MB of live data copied 1.1 GB, and took minutes.

**Causes.** A range is held only with every version of the read window and every history row. And a replacement is not yet a listed replica, so it was paced like a rebalancing, at 8 MiB/s under load.

**Fixed.** A transfer of a shard with a replica that is down or retired now has the fourfold rate of a reseeding. It takes that share from other background work. `TestReseedingIsFasterThanAMove` fails without it.

One run of each build, side by side on a busy machine, had 26 KB manifests, shards of 128 KiB, and an emptied disk again after each recovery. With 0.5.0 the recoveries took 12 s, 47 s and over 90 s, the checker's limit.
With the fix they took 6 s, 16 s, 26 s and 76 s. They still grow with the overwrites before them.

**Fixed later.** The rate was still fixed under load, at 32 MiB/s. With a retention, each shard that waits for its turn grows at the write rate, so above that rate the repair would never end.
Each byte of commits that a source applies now lets it export 8 more for repairs, and its response tells the target not to pace those. The copy therefore outruns the writes, as far as disks and network allow.
The cost is more background work under heavy writes while a copy is missing. A target on 0.5.0 still paces everything.
`TestRepairUnderWritesAboveTheBackgroundRateEndsSoonerThanTheyLasted` fails without it. It was not measured on real processes.

**Open.** The volume is unchanged, so a repair under load can still take an eighth of the time in which the kept versions were written, or more if its disks are the limit. Holding a range without its old versions would make the new copy unable to serve open snapshots, and needs a second kind of backfill, which was not attempted.
`TestKnownIssueRepairCopiesOldVersionsBeforeItHoldsARange` shows it.
