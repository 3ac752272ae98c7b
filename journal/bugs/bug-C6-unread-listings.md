# Unread S3 listings were outside the memory limit

Found by a model-made test of the connectors: they took 6 GiB with `--buffer-mib 64`. A listing released its reservation when its handler returned, before the
response was written. All XML responses now take one path, on which one above 32 KiB keeps its reservation until it has been sent.
`TestLargeListingKeepsItsReservationUntilItIsSent` shows it, and the reproduction script `s3-unread-listings-exhaust-memory` passes.
A token's unread listings now delay its further ones.

A model-made test of the clients found the same kind: 990 tokens took 290 MiB, because each kept its own client for a minute. The gateway now keeps one idle client
for each 512 KiB of `--buffer-mib`, so further tokens connect again (`TestIdleClientsAreBounded`).
