# W21: a killed restore served a part of the objects as the whole

After `quire restore` was killed, the cluster was healthy, listed the objects written so far, and reported the rest as absent.
`aws s3 sync --delete` then deleted 19,011 of a mirror's 30,000 files. Only other runs of `backup` and `restore` read the marker key.

| Option | Result |
|---|---|
| Each read also reads the marker key | One more shard read for every request, and one hot key |
| Restore under a hidden prefix, then move it | A move is one transaction, of bounded size |
| A flag in the cluster map | Free, but maps reach nodes later than snapshots do, so a node could serve the first objects |
| The same, and each position of the leader names the epoch of the last change | Chosen. A request costs two atomic loads before its call, and two after |

A restore sets a fence on a prefix (`SetRestoreFence`) before its first write, and ends it after its comparison. `fenceHandler`
wraps every public method whose requests name keys, so Go, gRPC, HTTP, S3, search, watch and export share it. It checks before the call,
and again after it, once the node has the map that the call's snapshot needs. The restore's own requests set `ignores_restore`.

Three cases were missing from the first design:

- An export takes its snapshot during the restore, retries its listing until the end, and then lists a part. An ended fence therefore
  stays in the map (the latest 32 do), and its versions get `snapshot_too_old`.
- The indexes lag after the end. A search whose answer precedes the end is repeated with that minimum version.
- A node whose map lacks the end refuses a read that follows `restore`. A refusal therefore takes a read round first.

Until a node had the map, three kinds of request still passed a new fence:

| Request | Rejected | Fix |
|---|---|---|
| A commit in flight, which `restore --overwrite` could then replace | Raising the conflict floor aborts every tenant's transactions. A map epoch in every record enlarges all | The certifier aborts a write under an active fence with `snapshot_too_old`. Only the restore's records carry a field. A refusal without a decision would let a delayed copy commit after the fence |
| A copy or revert out of the restore | Certifying reads too: the listing of a parent folder reads a witness key under the fence, and would abort for ever | The gateway checks the sources once it has the snapshot |
| A search of an index that is ahead of the node | | A read round, if the answer's version is above the node's |

A waiting watch can still deliver the first commits of a restore. They are a true prefix of the changes, and say nothing about absent keys.

Tests: `TestCommitInFlightDoesNotPassANewFence`, `TestNodeWithoutTheFenceReturnsNoSearchHitOfTheRestore`, `TestUnfinishedRestoreIsUnavailableToOtherClients`, `TestFenceAppliesAtOnceOnEveryNodeAndOnlyToItsPrefix`,
`TestUnfinishedRestoreIsUnavailableOverHTTP`, `TestUnfinishedRestoreIsServiceUnavailable`.
