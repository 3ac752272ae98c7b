# One renewed upload stopped the collection of all later chunks

Found by a model-made check of the known limits. While one tenant renewed an upload of 1 byte, 128 MiB that another had written and deleted stayed on disk.

**Cause.** A chunk's id has the second in which its upload began, its epoch. A renewal kept the cluster's one lease floor at that epoch, and sweeps stop at the floor.

**Fix.** A renewal holds only its own epoch. The watermarks have a second floor that ignores renewals, and the held epochs below it as at most 64 intervals. A sweep
reaches that floor and skips those intervals. A limit on an upload's age was rejected, because the manual allows renewals without end.

## Why it is safe

A sweep may delete an unreferenced chunk only if no later commit can add it.

1. A record names every epoch of its uploads, not only the oldest. Otherwise a renewed upload would carry a younger, expired one through certification.
2. The certifier aborts a record, and refuses a renewal, if an epoch is below the second floor and has no hold. That floor only rises.
3. A full list of holds joins neighbours only across epochs that have not expired. With step 2, an expired epoch stays expired.
4. The intervals are computed when the floor rises. Below it, holds can then only end, so the intervals cover every held epoch. Joining intervals only keeps more.
5. A cycle takes its version, the floor and the intervals from one log position. An upload that committed before it is marked, and one that can commit after it is skipped.
6. Earlier releases wrote records with one epoch. The second floor stays 0 until the first renewal with a new flag, so their logs replay to the same decisions.

## Tests

`TestRenewedUploadKeepsOnlyItsOwnChunks` shows the fix and step 1. `TestSweptEpochsStayExpiredAndRenewedOnesDoNotExpire` checks steps 2 to 4 with random
holds, and `TestHoldOfAnEarlierReleaseAlsoProtectsLaterEpochs` step 6. `TestCommitsOfRenewedAndReleasedUploadsSurviveCollectionsAndCrashes` commits random
pairs of uploads while leaders are killed, and reads every committed body. The reproduction script `renewed-upload-stops-collection` passes.

## Cost

A record grows by one to three bytes for each further epoch. Garbage that was written in the same second as a renewed upload still waits for it, as does
garbage in the shortest gaps between more than 64 of them. An upload that nobody renews no longer outlives its lease because of an older one.

## A stall during a scan

By reading, a disk that stalled during a mark scan held up the cycle until its timeout of an hour. The node now fails the call after 10 s of stall, and
another replica scans. `TestScanEndsWhenTheDiskStalls` shows it.
