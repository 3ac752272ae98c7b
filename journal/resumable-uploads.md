# Resumable uploads

**Problem.** [Parts](uploads.md) already failed over between gateways, but only within one call. After a timeout or a crash, the caller sent the whole body again.
Plain HTTP had one request for a whole body, and the JSON form of a part is base64.

| Option (by reasoning) | Verdict |
|---|---|
| Sessions in the cluster, as in tus or S3 | A commit for each part, hidden records, and their expiry and backup |
| The caller keeps the signed parts, and seeks to the stored offset | A file that changed meanwhile becomes a mix of two versions, with a valid SHA-256 |
| The caller keeps each part with the digest of the body so far, and reads its source again | Chosen. It costs a local read, and works for pipes |

A checkpoint file is never trusted. `FinishUpload` changes no state, so it validates the recorded chain, and `RenewUpload` its lease. A torn, foreign, expired or
concurrently written file therefore only costs a resend. That needs no sync or lock, and lets `quire put` name its file by the key alone.

A longer lease for resumable uploads was rejected: an abandoned one would delay collection and drains for as long. Operators can raise `--upload-lease`.
Nodes still refuse other origins, and browsers do not trust the cluster's CA, so a page uploads through a proxy in its own origin.

**Check.** A `quire put` of 300 MiB and one of three nodes were killed after 42 of 75 parts. The repeated command kept those parts, and the download equalled the file.
