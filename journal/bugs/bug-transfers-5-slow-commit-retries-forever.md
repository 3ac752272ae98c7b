# Transact resent a slow commit without a bound

A model-made test of the transfer fixes committed 21,000 puts of 200 bytes at 1 Mbit/s. Each request took 40 s, arrived after the conflict window, and was
resent. Calls no longer time out while their bytes flow, and uploading the bodies cannot shrink such a request.

`Transact` now returns `ErrSnapshotTooOld` after three attempts that expired with at least a second of measured transfer time. Counting
every slow commit was rejected, because an outage or a long upload must still be retried.

`TestTransactionThatAlwaysExpiresInTransitFails` shows it, and the reproduction script `transfers-5-slow-commit-retries-forever` passes.
The transaction still cannot commit over that link, and the error takes three transmissions.
