# A cluster version, and rolling upgrades

Through 0.4.0 each release had a peer path and a directory format of its own, so an upgrade stopped all nodes and could not be undone.

A program now implements a range of cluster versions. The map holds the active one, and writers test it. Each handshake carries the range, without
the versions below the one that the data directory requires, and two nodes connect if their ranges overlap and, [from 0.7.0](legacy-code.md), their releases are adjacent.

| Question | Options | Choice |
|---|---|---|
| What stops an old binary | A marker file; a field of the identity; the identity's format version | The format version. 0.4.0 already refuses a higher one, so cluster versions continue its count at 5. The identity holds the map, so one rename stores both |
| When to activate | Once all nodes report the new release; on a command | On a command, since the operator decides when going back is no longer needed |
| Steps of `finalize-upgrade` | One map change; two | Two. With one, a gateway that has the map can store a new format on a node that lacks it. After a crash, an old binary would open that directory. So the first change makes each directory require the version, and the second activates it once all have reported that |
| A node that is down | Finalize without it; refuse | Refuse. Its directory would accept the old binary. Its peers refuse such a node anyway, as they do an old disk image |
| A forced recovery that drops the finalization | Lower the directory's version; keep it | Keep it, since the directory may hold newer data |

The upgrade from 0.4.0 rewrites only the two copies of the identity, before any other write. All other files are read in their old formats.
`TestMigrationSurvivesACrash` checks that order at every write, and restarts from kills and power losses; `-crash-interval 1` tries each of about 330 writes.
A 0.4.0 binary that refuses a migrated directory changes the modification times of `LOCK` and `ballast`, and nothing else. From 0.5.0 the check precedes those too.

`TestTwoBuildsServeTogetherUnderLoad` compiles a next release whose cluster version adds a required field to descriptors. Under 26 checked clients, three
processes upgrade, go back, upgrade again and finalize. In one run, 17,700 rounds of put, move, get and search had no error across the 12 restarts; the longest took 315 ms.
