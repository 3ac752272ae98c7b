# memory-6: the replay of large journal blocks exhausted every node

A model-made test of memory limits found it. After 75 renames of 14,000 objects to a prefix of 960 bytes and a kill, all three nodes
ran out of memory at every start.

## Cause

The replay decoded up to 128 blocks ahead, and bounded them by their stored size. That is the size after prefix compression, S2 and
Huffman coding. Each of these blocks decodes to 27 MB.

## Fix

A block is decoded ahead only if its S2 header and its bundle headers show at most 768 KiB. A larger one stays encoded until it is
replayed, so the queue holds at most 96 MiB of decoded blocks. A size in the block header was rejected, since existing journals lack it.
Decompressing on the scanning goroutine to measure each block was rejected, since it would serialize the replay of ordinary blocks.

## Tests

`TestReplayBoundsDecodedBytes` fails without the fix, for long keys and for compressible descriptors. The reproduction script
`memory-6-restart-after-moves-exhausts-memory` passes, with a peak of 628 MiB.

## Cost

Large blocks are decoded one at a time; that was not measured. The format is unchanged.
