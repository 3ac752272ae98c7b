# SEC12: an encrypted backup left plaintext in `$TMPDIR`, and named a restored prefix

**Found by** model-made testers. A killed `--verify` or restore left the log's bodies in its scratch database (KS5). A hold's name had 8 bytes of the prefix's unkeyed hash.

**Fix.** The scratch database lies on a file system that encrypts in counter mode, with a key that only the process has. Each run removes the unlocked
databases of its user that are over a minute old, including those of 0.5.0. A hold ends with the whole digest, which the storage encrypts like any other.

**Rejected.** Encrypting the values alone leaves the object keys. Handling SIGHUP leaves SIGKILL and a power loss.

**Cost.** One pass of AES over the scratch files; not measured.

**Tests.** `TestScratchFilesHaveNoPlaintextAndAreRemovedAfterAKill`, `TestEncryptedBackupHidesTheHashOfARestoredPrefix`. The reproduction script
`encrypted-backup-names-restored-prefix` passes. `killed-verify-leaves-plaintext` waits for plaintext before its signal, so a copy that waits for 1 MB of tables was run instead, and passes.
