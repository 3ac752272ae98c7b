# Search limits that ignore other tenants

## Problem

With 120,000 words that begin with `inv` under `beta/`, the query `inv*` in the scope `acme/` failed with `too_large`. That
denied a cheap query and revealed the neighbour's words. Scores already used only the scope, and a property test checked
that. The three limits of the evaluator had no such test, and each depended on other tenants:

| Limit | Dependency |
|---|---|
| 100,000 terms per prefix and segment | Tenants share a segment's dictionary |
| 400 million postings and position bytes per worker | It counted every decoded block, and bitsets of the segment's size |
| 16 million pairs of a word and a document per worker | The count was in scope, but other tenants decide where partitions split and how many workers are idle. 64 words in 260,000 documents failed in one partition and passed in two |

## Options

| Option | Result |
|---|---|
| Count only the terms in scope | Still per segment, so merges that a neighbour causes change the answer |
| Sum the counts over the scope in the coordinator | Deterministic, but it refuses one common word in a scope of over 16 million objects, which several partitions can answer |
| A segment per tenant | A scope is any prefix, and a move changes a document's key without tokenizing it |
| No counted limits | Chosen. The 3 s timeout already bounded the time, so only memory needed another bound |

Only the last was built. Retained hits took 8 bytes each, so 64 common words in a partition of a million would need 512 MB.
As varint deltas they take about one byte, 64 MB, and as much again in the evaluator's buffers.

`BenchmarkScope`, in ms, in three alternating runs on a busy machine:

| Scope and query | Before | After |
|---|---|---|
| A million documents, a common word | 26.9, 22.1, 27.0 | 28.0, 45.6, 30.4 |
| A million documents, a phrase | 73.7, 69.7, 62.0 | 75.4, 76.7, 68.6 |
| 1,000 scattered documents, a common word | 1.15, 1.19, 1.28 | 1.34, 1.27, 1.31 |

A phrase that ends with a prefix ran one intersection for each expanded term, and each scanned a bitset of the segment's
size. The term limit had hidden that quadratic cost. It now starts from the term's documents in scope.

## What remains

A prefix still visits the neighbours' terms, at 65 to 92 ns each (`BenchmarkPrefixOutsideScope`, in memory). By extrapolation, 30 to 45
million terms with one prefix in one partition reach the timeout. Removing that needs a list of terms per document, or a
scan of the scope's bodies. A range of ordinals per dictionary block would not do: interleaved documents defeat it.
Tenants of one partition also share its lag.
