# Wrong results that were only documented

The manual was read for sentences that excuse a wrong answer or a loss. The console's case came from using it.

| Case | Chosen | Rejected |
|---|---|---|
| The console opened and downloaded by key, so it showed a new body beside an old checksum | Links carry the object's version and the snapshot. The page reads the latest state first, and the snapshot only if the version differs, so an unchanged object never expires | Only the snapshot: every page would fail after the read window. A pin: an idle tab would hold back reclamation. `If-Match`: a link cannot send it |
| Words with the same first 128 bytes matched each other | The first 128 bytes and a 128-bit digest. A longer prefix query is refused | Refusing long words: a word of exactly 128 bytes, such as a SHA-512 in hexadecimal, would still match longer ones |
| An index built with other Unicode tables missed words until an operator rebuilt it | Segments record the tokenizer's version, and a mismatch takes the recovery path of a damaged segment. After an upgrade from 0.2.0, the first text search of 11,478 files (128 MB) answered 1.1 s after the start | Keeping each old tokenizer: the tables come with the Go release |
| Replacing a content type did not change whether the body is searched | The new type decides, as in a put. A generic type keeps the earlier decision | Detecting again, for which a copy would read the body |
| An export merged keys that name one file | It keeps the inode of each file that it wrote, and refuses to replace one | Folding the keys: each file system has its own rules, and symbolic links need no folding |
| An import noticed only a change of size | It also compares the modification time after the read | Reading each file twice |
| `put` and `txn` stored a file that was rewritten during its upload | The import's check, as an error in place of the file's end, also for a redirected standard input | Accepting growth: an append and a rewrite look alike |
| S3 listings omitted every key with `.quire-s3/` | Only objects with the content type of upload state are omitted, and S3 may write such keys | Probing each such common prefix, to hide those that uploads of release 0.1.0 leave for at most a week |

The export's check must be atomic with its rename. The guess that one mutex would cost little was wrong: 11,478 files took
1.27 to 1.41 s, against 0.54 to 1.19 s without the check. With a mutex per directory, and each path resolved once, they take
0.53 to 0.62 s against 0.55 to 0.84 s. The runs alternated on a busy machine.
