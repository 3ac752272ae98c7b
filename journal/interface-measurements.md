# Measurements of the S3 gateway, text search and history

The figures of the S3 gateway and of text search precede release 0.5.0.

## S3 gateway

`cd bench/peers && go run ./s3 --duration 1s` alternates three Quire nodes and a gateway with one MinIO process (2025-01-20; three drives, one parity, `O_DSYNC`), and checks every answer.
These are the median (worst) of three runs on a 32-core AMD EPYC virtual machine with one disk and a load average above 30.

| Workload | Clients | Unit | Quire | MinIO | Ratio |
|---|---|---|---|---|---|
| Put 2 KB | 1 | op/s | 166 (162) | 191 (188) | 0.87 |
| Put 2 KB | 16 | op/s | 1,883 (1,858) | 1,205 (1,129) | 1.56 |
| Get 2 KB | 1 | op/s | 575 (394) | 384 (384) | 1.50 |
| Get 2 KB | 16 | op/s | 7,969 (7,463) | 7,862 (7,614) | 1.01 |
| List a folder of 100 | 1 | op/s | 215 (214) | 113 (102) | 1.90 |
| List a folder of 100 | 16 | op/s | 2,128 (2,042) | 389 (359) | 5.47 |
| List a page of 1,000 | 1 | op/s | 60 (51) | 17 (15) | 3.44 |
| List a page of 1,000 | 16 | op/s | 237 (208) | 32 (29) | 7.33 |
| Put 300 MB | 1 | MB/s | 294 (284) | 319 (286) | 0.92 |
| Get 300 MB | 1 | MB/s | 494 (492) | 313 (305) | 1.58 |
| Put 300 MB in 8 MiB parts | 10 | MB/s | 142 (134) | 629 (609) | 0.23 |

A single put is twice as fast as a multipart upload. On a reliable network, use rclone's `--s3-upload-cutoff 5G` or `aws configure set s3.multipart_threshold 5GB`.

## Text search

### Documents

The files are the PDF and HTML manuals of 11 Debian documentation packages, and documents written by LibreOffice and pandoc.
Recall is the share of the words that `pdftotext` or LibreOffice extracts, counted with repetitions. The lowest of any file is 99.6%.
Speeds are for extraction in release 0.4.0, in CPU time on a shared, busy AMD EPYC VM. Mail was not measured.

```sh
QUIRE_DOCUMENT_CORPUS=DIRECTORY go test ./internal/index/extraction -run RealDocuments -v   # a.pdf.txt holds the expected text of a.pdf
```

| Format | Files | Recall | MB/s of files per core | MB/s of text per core |
|---|---|---|---|---|
| PDF | 27 | 99.97% | 0.9 | 0.5 |
| docx | 12 | 99.84% | 2.2 | 3.1 |
| xlsx | 1 | 100% | 1.7 | 3.8 |
| pptx | 4 | 100% | 4.1 | 1.5 |
| odt | 12 | 99.85% | 2.4 | 3.5 |
| ods | 1 | 100% | 1.6 | 2.4 |
| odp | 2 | 100% | 5.6 | 2.6 |
| HTML | 6 | 99.85% | 47 | 27 |
| RTF | 12 | 100% | 78 | 17 |

An import slows transactions. With three nodes on one 32-core VM at 2,000 transactions per second, importing 187 MB of such files
raised p99 from 8.7 ms to 17.8 ms, and to 20 ms if it had each node's first PDF file.

### Index

These figures cover the text index library alone, without the cluster. They were taken on a shared, busy 32-core
AMD EPYC VM with `GOMAXPROCS=2`.

```sh
cd bench/peers && go run ./bleve -megabytes 60 CORPUS_DIRECTORY
```

The corpus is a 63 MB sample of Debian's `linux-doc-6.1` and the German, Russian, Japanese and Chinese manual pages.
Times are CPU time, as the median of three alternating rounds, with the range of the ratio in parentheses. Indexing includes
synced files and merges. Queries return the top 10 and an exact total. bleve 2.6.3 indexes one field with positions and stores no text.

| | Whole files: Quire | bleve | Ratio | 2 KB pieces: Quire | bleve | Ratio |
|---|---|---|---|---|---|---|
| Indexing, µs per 2 KB | 55 | 797 | 14.5 (13.1-14.7) | 49 | 736 | 15.2 (13.5-16.0) |
| Index, MB | 24 | 114 | 4.7 | 27 | 120 | 4.4 |
| Word, µs | 132 | 295 | 2.2 (1.6-2.7) | 229 | 520 | 2.3 (2.3-2.5) |
| `AND`, µs | 132 | 363 | 2.7 (2.6-3.6) | 173 | 514 | 3.1 (3.0-3.2) |
| `OR`, µs | 196 | 658 | 3.1 (2.2-3.8) | 346 | 1,207 | 3.5 (2.3-4.1) |
| Phrase, µs | 418 | 7,766 | 18.6 (18.1-23.0) | 350 | 3,598 | 10.3 (9.4-10.3) |
| Prefix, µs | 167 | 2,152 | 12.0 (11.8-13.7) | 213 | 2,456 | 12.2 (10.2-12.9) |

About 1% of the totals differ between the engines, whose tokenizers differ: bleve's does not fold `ß` or normalize.
The lead in word and `AND` queries shrinks on smaller indexes, where the file reads per segment dominate.

In one segment of a million documents (`go test ./internal/index/textquery -run '^$' -bench Scope`):

| Scope | Word in most documents | Rare word | Phrase of two common words |
|---|---|---|---|
| 1,000 consecutive documents | 0.12 ms | 0.06 ms | 0.17 ms |
| 1,000 scattered documents | 1.2 ms | 0.06 ms | 2.1 ms |
| 90% of the documents | 23 ms | 1.8 ms | 68 ms |
| All documents | 22 ms | 0.10 ms | 64 ms |

## History, in release 0.5.0

`NODES=1 OBJECTS=640000 LOAD_FLAGS="--object-size 256" scripts/benchmark-history.sh scale`, one run on three cores of a busy machine, with the files in memory.
It builds 10.3 million versions from folder transactions, and then times 500 reads of each kind over HTTP.

| Quantity | Target | Result |
|---|---|---|
| Resident memory at 2.5, 4.7, 6.8 and 10.3 million versions | Flat | 3.4, 3.3, 3.5 and 2.8 GB, of which history has at most 0.13 |
| A file's versions, p50 and p99 | 50 ms | 4.3 and 13 ms; the slowest 80 |
| An old listing of a folder | 50 ms | 3.3 and 8.5 ms; the slowest 19 |
| A batched revert of 102,000 files | 30 s | 1.7 s |
| The audit log of 1.5 million writes; a first backup | | 24 s; 248 s |
| Lag of a following backup | 10 s at 5,000 commits/s | At most 1.7 s at the 2,900/s of this run. At most 1.4 s at 4,940/s, for 20 s with 200,000 objects, encrypted to a local MinIO |
| History in a node's CPU profile, at 4,000/s with 100,000 objects | | 5.5% with a retention on every tenant; 0.04% without one |
| Capacity, by `scripts/benchmark-history.sh rates` | Within 15% | Not measured |

## The text index, in release 0.5.0

These figures cover the text index library alone, without the cluster. They were taken on a shared, busy 32-core
AMD EPYC VM with `GOMAXPROCS=2`.

```sh
cd bench/peers && go run ./bleve -megabytes 60 CORPUS_DIRECTORY
```

The corpus is a 63 MB sample of Debian's `linux-doc-6.1` and the German, Russian, Japanese and Chinese manual pages.
Times are CPU time, as the median of three alternating rounds, with the range of the ratio in parentheses. Indexing includes
synced files and merges. Queries return the top 10 and an exact total. bleve 2.6.3 indexes one field with positions and stores no text.

| | Whole files: Quire | bleve | Ratio | 2 KB pieces: Quire | bleve | Ratio |
|---|---|---|---|---|---|---|
| Indexing, µs per 2 KB | 57 | 904 | 15.9 (14.4-17.5) | 59 | 686 | 12.0 (11.0-13.6) |
| Index, MB | 25 | 116 | 4.7 | 28 | 120 | 4.2 |
| Word, µs | 162 | 206 | 1.3 (1.1-1.6) | 260 | 555 | 2.1 (1.3-2.4) |
| `AND`, µs | 173 | 261 | 1.8 (1.3-2.3) | 255 | 431 | 1.6 (1.6-2.3) |
| `OR`, µs | 314 | 728 | 2.3 (1.4-2.9) | 521 | 1,235 | 2.4 (1.7-3.7) |
| Phrase, µs | 421 | 7,397 | 17.6 (13.4-21.8) | 481 | 5,347 | 11.1 (8.6-13.8) |
| Prefix, µs | 259 | 2,022 | 7.5 (7.4-9.2) | 323 | 2,859 | 8.7 (6.9-13.0) |

The machine was a busy 2.8 GHz Xeon VM. Only 27% of the totals are equal, and the tokenizers differ: bleve's does not split at `_`, fold `ß` or normalize.
The lead in word and `AND` queries shrinks on smaller indexes, where the file reads per segment dominate.
