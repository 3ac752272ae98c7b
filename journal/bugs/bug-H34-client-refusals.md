# H34: needless refusals of `quire put`, Python and TypeScript

Found by model-made testers.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After a power loss, `quire put` of a key was refused for 7 days | Its unsynced checkpoint had only zeros, and the client protects any file without the header | The CLI truncates its own file. All clients reset one that has only a part of the header and zeros | `TestPutResetsItsDamagedCheckpoint`, `ResumedUpload` |
| A node of 512 MiB refused a listing with much metadata | It sizes a page by its stored bytes, and only Go takes them undecoded | The node ends a page once its decoded metadata takes a quarter of a request's memory. For nodes of 0.5.0, both clients halve the page after `too_large` | `TestSmallNodeShortensAPageWithManyMetadataEntries`, `PageAboveNodeMemory` |
| TypeScript resent a request that it could not encode until its timeout | Every local error counted as a failed connection | It encodes first, and throws `invalid_argument` | `UnencodableRequest` |
| Python's `Client()` raised in a thread that outlived the main one | `ThreadPoolExecutor` refuses work then | Plain threads, or none if they cannot start | `test_fork.py` |

Syncing the checkpoint was rejected, since it costs each upload a sync and leaves the existing files. A library that reset any unknown file would destroy one that a caller named by mistake.

**Cost.** A file of up to 16 MiB of zeros that is passed as a checkpoint is truncated. Such a node reads the cut entries again for the next page.

**Tests.** The conformance cases failed in Python and TypeScript, the third only in TypeScript. The reproduction scripts `put-refused-after-torn-checkpoint` and `python-listing-too-large-on-small-node` passed.
