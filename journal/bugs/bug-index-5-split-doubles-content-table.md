# A split near the memory limit evicted its parts

A model-made test of the indexes split an index of a million distinct texts, at 88% of its memory limit. After the handover the parts were evicted in turn,
and searches were refused for 25 to 50 s.

Each part allocated its content table for all entries of the file, and not for those that it kept: 48 MiB instead of 24. It is now sized for the kept ones.
`TestHalfOfASplitHasHalfOfTheContentTable` fails without the fix. The reproduction script `index-5-split-doubles-content-table` passes.

The fix costs nothing. Table sizes are powers of two, so the parts of an uneven split may still need 1.5 times the old table.
