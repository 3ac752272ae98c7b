# Search filters

## Problem

A document platform searches by type, size, time and metadata, and sorts by time. Totals must be exact at the answer's version. Builders follow every move,
so a move may not cost them more, and an object's metadata can have 8 KiB, against about 100 bytes for its whole index entry.

## Options

| Option | Verdict |
|---|---|
| Read each candidate's descriptor from the store | No index change, but an exact total reads every match |
| Terms in the text segments | A segment describes content, which many keys share. Metadata and times belong to keys, and other than text has no document |
| A table of distinct attribute sets, with an id in each entry | Unbounded for unique values, and needs reference counts across generations |
| Attributes in each entry, without a limit | 490 GB for 60 million objects in the worst case |
| Attributes in each entry up to 128 bytes; above that a 32-byte Bloom filter, whose matches are read from the store | Chosen |

Common media types take one byte; that of a Word file has 71. The S3 gateway's digests are left out, since every object has them and nobody filters by them.
The time is the write time, because a user who moves a file has not modified it. Sorting reuses the ranked paging of text queries, with the time as the rank.
A second tree in time order would double the cost of a move. The reads from the store run before the evaluation, without a processor of the index pool.

## Cost of a move

`BenchmarkMove`: 600,000 objects, CPU nanoseconds to bind and apply one move. The machine was busy, and consecutive runs differed by -10% to +17%, so each pair ran at the same time.

| Design | Text files, old and new | With two metadata pairs |
|---|---|---|
| Larger entries; descriptors decoded without a map; 4-gram filters over names only | 2,561 and 2,624; 2,713 and 2,844; 2,962 and 3,093; 2,800 and 2,923 | |
| Also no lookup of a lost body's id in a table that never had one | 2,425 and 2,341; 2,152 and 2,112; 2,332 and 2,176; 2,540 and 2,400 | 3,438 and 3,228; 3,408 and 3,418; 3,558 and 3,675 |

The wrong guess was that the first row's savings, which were not measured apart, would pay for the larger pages. The last change gains about 8% by itself.
The tree grew from 98 to 110 bytes for each object, or 154 with 34 bytes of metadata. By extrapolation, 60 million objects without metadata take 0.7 GB more over all builders.

## Queries

Three processes with two processors each held 1,000,000 objects. One run of the CLI each; the totals, and the first hits of the sorts by newest, equal those computed from the generator.

| Query | Matches | Time |
|---|---|---|
| Type and size | 40,000 | 55 ms |
| Newest first | 1,000,000 | 104 ms |
| Metadata, a tenth of it large | 142,857 | 162 ms |
| Metadata, all of it large | 100,000 | 187 ms |
| A word with a type, newest first; the word alone | 333,333; 1,000,000 | 151 ms; 74 ms |
