# Index files and large deletes used up the reserve

**Found by** a model-made test of restarts on full disks. It filled disks of 400 MiB with empty objects whose random keys had 60 to 960 bytes, and then deleted them folder by folder.
With one node and with three, the disks reached no free byte and lost their ballast. Every delete then got `no_space`, and nothing freed space again. No other program was involved.

| Cause | Fix |
|---|---|
| An index writes its new files beside the old ones, and ignored the reserve. The unfinished file then waited for space for ever | An append to an index file of over 64 KiB fails unless half of the reserve stays free. The builder removes the file and retries, as after a failed sync |
| Deleted keys go into the Raft log, the bundle log and the journal before they free anything. Deletes were accepted down to 2 MiB, by a usage that was 250 ms old | A holder refuses a batch of over 4 KiB unless three copies of it and of the last half second's batches fit, with a margin of up to half of the ballast |
| A repair copied the batches that a holder had refused, by the same old usage | A full holder measures its space before it stores a batch |

The first fix alone left all three runs without space. With the second, 7 of 8 runs deleted everything; the eighth showed the third cause.
With all three, 6 of 6 runs of three nodes did, half of them with one smaller disk. The margin is narrow: in one, the ballast fell from 10 to 2 MiB, and deletes were refused for about 80 s, until the read window had passed.

**Cost.** With less than half of the reserve free, an index continues only in memory, and pauses at its budget. Its first attempt can briefly take the disk below the reserve, so that puts get `no_space`.
A document whose postings need a temporary file stays pending there. Large deletes get `no_space` until earlier ones have freed space, and one whose keys exceed
a third to a sixth of the free space must be divided.

**Regression.** Each retry of a refused index took the disk below the reserve again: with 32 of 200 MiB free, 16 of 500 small puts got `no_space` in 50 s. Within a minute of a refusal, an append now leaves
an unused reserve free. Then 2 puts failed in the first 10 s, and none later. Such an index stays in memory until it fits beside the reserve. `TestRetriesOfARefusedDisposableWriteLeaveTheReserveFree` failed before.

**Tests.** `TestDeletesFreeADiskThatLongKeysAndTheirIndexHaveFilled` fails without either of the first two fixes, and `TestCopiedBatchesLeaveSpaceForTheLogs` without the third.
