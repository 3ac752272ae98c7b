# C4: watches and forwarded reads took memory without admission

A model-made test of the clients found both. One commit of thousands of puts under 10,000 watches killed the nodes, and so did 3,000
transactions whose first read was 4 MiB.

## Causes

Each woken watch converted the commit before its response was charged. A read that a gateway forwards to a folder's home ran there on the
server for other nodes, which had no admission; nor had a replica's gets and listings.

## Fix

`ReadChanges` takes a size limit, and a replica answers a larger page with only its size. The watch then waits for that memory while it
holds no data, for as long as its poll lasts, and reads again. Charging after the read was rejected: waiting watches would each hold a copy
of a remote page, or else transfer it again at each retry.

Methods that are declared `WithResponseAdmission` get a reservation in `request_bytes` when another node calls them, until their response
is written. A replica that lacks memory does not answer `overloaded`, because the caller would then withhold its small reads too.

## Tests

`TestWatchWithoutFreeMemoryLoadsNoChanges` and `TestForwardedReadsReserveMemoryAtTheirHome` fail on 9ae7499. The reproduction scripts
`watch-fan-out-exceeds-memory` and `forwarded-reads-exceed-memory` pass. In the first, 2,760 of 10,000 watches got the event of 30,000 puts
before the script ended them after 30 s. In the second, 847 reads succeeded.

## Cost

A page of changes above 4 KiB is read twice. All tenants' reads from other nodes share one principal's memory at a replica. A replica's
pages of changes for other nodes are bounded only by those nodes' reservations.
