# A holder's slow link failed nearly all downloads

**Found by** a model-made test: ten gateways kept downloading three chunks of 4 MiB each from one holder at 60 Mbit/s. In 100 s, 12 downloads succeeded and 225 got 503.

**Cause.** A chunk had to arrive within 10 s. The link carried transfers that were then discarded.

**Fix.** `transport.WithTransferTimeout` extends that time, up to a minute, while the chunk or the replies ahead of it are arriving. A holder that sends no payload still times out after 10 s.
The same run then had 69 downloads and 21 errors, beside 10 closed connections on the lossy link.

**Cost.** A read that no other holder answers can wait for a minute on a very slow link.

**Test.** `TestTransferTimeoutIsExtendedOnlyWhileBytesArrive`.
