# A persisted index could list segments that its content table did not know

**Found by** a model-made reading of `persist.go`, and confirmed by a unit test. It was not seen on real processes.

**Cause.** A periodic persist may write a past checkpoint. If that had no changes, the previous content table was reused, but the manifest listed every segment file, also those of later
rounds. Loading it failed with "does not match the bindings and segments", which costs a rebuild.

**Fix.** The table is reused only if the lineage has not changed at all. That costs one more write of the bindings in this case.

**Test.** `TestPersistedPastCheckpointLoadsWithNewerSegments` failed before.

Another lead, `snapshot_too_old` on later pages during a PDF import, did not show in 165 pages over 50 s with six splits, after the fix in
[bug-H12-one-body-stops-a-partition.md](bug-H12-one-body-stops-a-partition.md).
A unit test found one way to it: after a drop, a restore exceeded its limits with bodies that the builder was about to index anyway. That is now `index_unavailable`,
and the same token works later. `TestLaterPageWaitsForDocumentsThatAreIndexedAgain` failed before.
