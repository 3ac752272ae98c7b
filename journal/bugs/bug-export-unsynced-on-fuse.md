# An export to FUSE was not synced

Found by a model-made test of the operator's tools: after exit code 0 and a power loss, 278 of 298 files with final names were partial.
Batches of 16 or more files used one `syncfs`, which Linux reports as successful without passing it to a FUSE server. The last renames
were not synced on any file system.

`syncfs` is now used only on ext4, XFS, Btrfs, F2FS and overlayfs, and the directories are synced before the export ends.
`TestSharedSyncIsNotUsedOnAnUnknownFileSystem` covers the choice. On other file systems each file and directory costs one sync.
In the tester's script, all 2,000 files now survive the power loss intact.
