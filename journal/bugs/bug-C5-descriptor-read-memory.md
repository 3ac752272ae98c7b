# C5: small reads of large descriptors exhausted a node

Model-made tests of the commit path and of the clients found it. Four requests of 20 KB killed a node: 1,000 gets of an object with 20,000
parts, or a commit with 1,000 listing dependencies.

## Causes

A get reserved 41 KB, which omits chunk references, and a stat decoded them all. The witnesses and gaps of listing dependencies were bounded
only by their count. Reading the code showed three more cases: listings, which exceed their byte limit by one descriptor each; metadata of
thousands of short entries, which grows when it is decoded; and the collector, which loaded every descriptor that a commit had replaced.

## Fix

`Router.GetMetered` loads eight keys or one response at a time, and reports each size to the request's `memoryMeter`. Pages, metadata, chunk
references and witnesses are charged to such a meter too. Only one request of a flow waits for memory that it has already allocated. A
stat decodes no chunk references, and equal listing dependencies are expanded once. Reserving the largest descriptor for each get was
rejected: 1,000 ordinary gets would need 500 MB.

The meter also fixes the part of H11 in which equal listings got `too_large` at random. A speculative read and its repetition reserved a
large page each, and now share one meter.

## Tests

`TestReadsReserveLargeDescriptors`, `TestListingDependenciesReserveTheirWitnesses` and `TestRepeatedLargeListingReservesOnce` fail on 9ae7499.
The reproduction scripts `descriptor-read-memory`, `listing-dependencies-crash-node` and `listing-too-large` pass. The collector's bound
has no test of its own.

## Cost

A get of many keys reads the store in several calls; that was not measured. A read whose descriptors exceed the memory for one request gets
`too_large`.
