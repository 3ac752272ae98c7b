# A start on unmounted volumes retired the only copies (L33)

Found by a model-made tester. Three storage nodes started once before their volumes were mounted. Each joined under a new id. On its intact volume each then exited, and advised emptying it.

**Cause.** A join at a member's address counted as `--accept-data-loss`, although an empty directory is no evidence that a disk is gone.

**Fix.** Such a join is refused while the old member may have data, a pending handoff or a journal that no running node has. The node logs why and keeps asking. The status names
`cluster remove --accept-data-loss` for disks that are gone, and a retired node advises keeping its directory while data is unavailable.

**Rejected.** The whole check of a removal counts only members that have verified their copies since their start. After a power loss with one dead disk, the others may need the new node
for that, so a tolerated fault would wait for an operator. Refusing only once a write quorum is retired would lose data to one dead disk and one late mount.

**Cost.** More than f empty disks at once, or one while the other holders of its data are unreachable, now wait for those nodes or for `cluster remove --accept-data-loss`.
Three tests did that, and expected no wait. `TestNodeMajorityRule` and `TestUploadThatReplacedDisksLostDoesNotCommit` now require the refusal and then remove the nodes.
`TestForcedRecoveryFencesSilentNodes` empties its two disks one after the other.

`TestEmptyDirectoryReplacesNoNodeThatMayHaveTheOnlyCopy` fails without the fix. The reproduction script `late-mount-retires-only-copies` passes unchanged.
