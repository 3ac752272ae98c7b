# Client overlay: materialized by the first read after a write

## Problem

A transaction reads its own writes, including moves of prefixes. Write methods do no I/O, a transaction can have 100,000
of them, and the folder transaction, which reads first, should pay nothing.

## Options

The first two were rejected by reasoning and not built.

| Option | Result |
|---|---|
| Replay the list of writes backwards for each read | Quadratic when reads and writes alternate |
| Keep prefix moves symbolic, as a map from ranges to source ranges | No fetch, but a listing merges any number of renamed streams, and chained copies multiply them |
| Apply pending writes to B-trees at the next read, fetching the sources of transfers | Chosen: O(log n) per write and lookup; one more round trip for a read after a transfer |

The trees are copy-on-write, so a `Scan` takes a copy in constant time. Without it, a loop that moves each key to a later
name would visit its own writes.

A limited listing in a transaction always sets `NextStart`. Reporting that nothing follows would be a read of the whole
remainder, and so a dependency on it.

## Checks

- Random programs give the results of a plain map, with pages as short as one item.
- The same programs give the same results after every key outside the recorded read set is changed or removed.
- On a real node, the store after a commit equals the transaction's view before it.
- 100,000 alternating puts and gets, with 1,000 listings and the commit, took 0.7 s on a busy machine.

## Limit

No RPC reads a body by its upload handle. A handle keeps a body of up to 256 KiB for the transaction's reads; a larger
one is unreadable until the commit.
