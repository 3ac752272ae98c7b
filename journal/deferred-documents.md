# Slow bodies and other tenants

## Problem

A text generation was published when every body of its partition was tokenized. A neighbour's 200 MB file of unique tokens
raised another tenant's index lag from 40 ms to 24 s. PDF files extract at 0.9 MB/s, so every import would have done the same.

## Options

| Option | Verdict |
|---|---|
| Lower the size limit | A limit that keeps the lag at 40 ms is about 40 KB of PDF |
| Answer without the slow body, and count it as pending | The answer at one version would change over time, and differ from a rebuild |
| A partition for each tenant | Thousands of followers, content tables and files |
| Publish a partial generation that answers only the ranges without a pending key | Chosen. Answers stay exact |

Only the last was built.

## Design

Documents and text of over 1 MiB are *deferred*: the lineage records every key that binds one until it is indexed, in a
copy-on-write tree. When only deferred documents are lacking, the newest checkpoint is published with a clone of the tree.
The catalog keeps the last complete generation current beside it, so the importing tenant gets older answers and no refusal.
Notes never enter the tree. The descriptor has a flag for documents, because a builder must know before it reads the body.

Each top-level prefix has a queue. Workers take node-wide slots in FIFO order for 256 KiB at a time, and one prefix
leaves a slot free.

## Result

Three nodes on a busy 32-core machine. A tenant in the same partition puts a note and searches for it with `--min-version`.
The times include starting the command.

| Meanwhile | Samples | Median | Maximum |
|---|---|---|---|
| Nothing | 22 | 18 ms | 25 ms |
| 200 MB of unique tokens | 157 | 18 ms | 34 ms |
| 77 documents, 43 MB | 178 | 17 ms | 31 ms |

## What remains

A rebuild or a restart knows no keys for the documents that it lacks, so the whole partition waits for them. So it does when the
queues exceed 64 MiB of descriptors, or a body is unreadable. Two tenants together can occupy all slots, which delays a third
tenant's documents but not its notes.
