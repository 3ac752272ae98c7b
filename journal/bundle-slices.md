# Slices of bundles

**Problem.** On 59 machines, whole bundles took 4.8 KB per commit to the relays and 8.4 KB from them. Small stripes make that worse: most commits
then touch two replica sets, and a node has hundreds of ranges, which change every second during a load.

## Design

- The gateway cuts a bundle where a stripe or an index partition ends. If all readers need all of it, as on three nodes, it keeps the old format.
- A slice is a key range and either its mutations or their 16-byte digest. The record's hash is that of the encoding with only digests, so every
  selection has the same hash and names what it omits. A reader refuses a selection that omits a range of its own, and fetches from a holder.
  A stale map at the gateway therefore costs a fetch, and never a write.
- Bounds are the shortest ones inside the stripe, and the first key is encoded against the start. A present slice's range costs about 4 bytes.
- Verification joins the needed slices into a bundle of the old format, in the copy that it made anyway. Journals, watches and history are unchanged.
  Every selection has all fields: 68 bytes for the moves and the principal.
- Over 64 intersections are joined into 64 slices. A bundle of over 32 MiB stays whole, since opening it needs a second copy.
- Holders select slices only for bulk reads, since a node's ranges are larger than a small answer.

## Bytes

`TestSimulatedFleetTraffic`, edited to 5 voters, 4 gateways and f = 2; 24 storage nodes with stripes, 300,000 objects, 6,000/s. One run with
and one without slices, each counting the bytes before and after compression. Both had a p50 of 19.2 ms, a p99 of 40 ms and 11.45 messages.

| KB per commit | Pushes | Frames | Sum |
|---|---|---|---|
| Whole bundles | 4.9 | 8.9 | 13.8 |
| Slices alone | 4.3 | 6.5 | 10.8 |
| S2 for each push and frame alone | 3.2 | 5.7 | 8.9 |
| **Both** | **2.9** | **4.6** | **7.4** |

59 machines then measured 2.9 and 4.5 to 4.8 KB. **Wrong guess: that slices are the larger gain.** A commit reaches 5 to 6 nodes and not 8, and a
slice repeats names that compression had shared with the other one.

**The aim of 5 KB is missed.** A bundle has 1,547 bytes, or 966 compressed among others. Three replicas and a builder need 3.9 KB, and one push another 1.0.

| Option | Result |
|---|---|
| S2 for each slice, once at the gateway | 1,226 of 1,494 bytes, and no gain on the frame's other fields. A frame shrinks by 30% |
| zstd or Huffman coding of ten bundles | 862 and 875 bytes instead of 966, for 10 and 7 µs instead of 2 |
| Replica sets whose members share a relay | By calculation a slice goes to 1.75 relays instead of 2.73, which saves 1 KB. Not built: placement would depend on the number of healthy followers |
| Two relays instead of four | Saves about as much, and halves the limits below |
| Differences between a slice's descriptors | At most 90 bytes, by inspection. Not built |

## Limits of a relay

Each of four relays sends 1.15 KB per commit, so 150 MB/s carries **130,000/s**. If every commit had eight readers, it would be about 100,000/s.

The processor was the earlier limit. On 59 machines at 28,000/s, the relay's one goroutine took 20 µs per commit, and 40,000/s collapsed. 30% of that
was decompression: the cache of 16 decompressed batches missed as soon as a relay lagged. Now a push is decompressed once on its connection's goroutine, a backlog
is loaded four entries at a time, 13 senders compress and write frames, and only omitted slices are hashed. The serial rest takes 4.4 to 4.6 µs in
`BenchmarkRouteCommit`: a third for the search in the range index, and a fifth for digests. That is about **200,000/s on a whole core**.

## Hundreds of ranges

| Cost | Change |
|---|---|
| Any change of ranges emptied the node's window, so its builders read the journals of most nodes | Filters have generations, and each frame names its own. Only a reader that gains keys sees a gap |
| It also sorted all bounds of the relay's index | Routes are inserted and removed singly |
| Every request carried all ranges until the first frame | Only the first of a generation does, and a repetition after 50 ms |
| Each page sorted the ranges twice, to add those of retentions | The result is cached, and equal sets are recognized by address |
| Each journal block stated all ranges: by estimate 20 KB, six times a second | Only the first of a segment does, and one after a change |
| A builder read the journals after any gap or missing bundle | It first asks a voter, or the holders |

## Substitute relays

A node replaces a relay that is silent for 100 ms, and the substitute lacks more of its slices than it did of whole bundles. On noisy hosts at
31,000/s, replicas made 0.09 fetches from holders per commit. Two changes follow; neither gain has been measured on separate machines.

- The node leaves a subscription without filters at its relay, and returns after 3 frames that are current, instead of after 3 s. After a repeated failure it needs 12.
- A gateway that is asked for bundles pushes whole batches to all relays for 3 s. That costs about 1.1 KB per commit meanwhile.

## Checks

The seeded stream model now has real sliced bundles with arbitrary cuts, and pushes that lack any slice. It requires every write in a reader's ranges
in each bundle that opens. Its windows were doubled, since a frame is twice as large. Other tests flip every bit of a selection, and cut by random maps.
