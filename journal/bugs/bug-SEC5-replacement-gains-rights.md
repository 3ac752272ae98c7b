# A replacement token gained rights that no flag had stated

The manual had admitted that `--replaces` of a revoked or restored read-only token gave the default rights, which include writes.
A model-made test of the operator's tools then found that `--replaces ID --allow status` did the same for a valid token: any flag about
rights discarded all inherited ones.

`--allow` now replaces only the cluster-wide rights. The cluster map and backups remember the prefix and rights of up to 1,000 former
tokens, and the leader refuses a replacement that exceeds them. It cannot check a token that an earlier release revoked or backed up.

`TestResendUnderAReplacementTokenCommitsOnce` covers both, and the tester's script passes. The cost is the former tokens' space in the map.
