# H32: advancing listings, uploads and transfers of Python and TypeScript expired or timed out

Found by model-made testers. Go had most of these as [H9](bug-H9-late-and-refused-pins.md) and [H10](bug-H10-slow-transfers-time-out.md).

| Symptom | Cause | Fix | Conformance case |
|---|---|---|---|
| A slow consumer got `snapshot_too_old` | The pin was set only between pages or chunks | A timer or thread renews it while the generator is open, and releases it afterwards. It begins by the snapshot's age, within a sixth of the read window | `SlowListing`, `SlowDownload` |
| A slow source got `upload_expired` | The lease was renewed only between parts | The same, also for the uploads of a transaction's earlier attempts | `SlowSource` |
| 4 MiB never arrived at 2 Mbit/s | TypeScript's timeout covered the whole request. Python's ran while the socket's buffer drained | An attempt ends only after 3 s without a byte, and a node reports a body's progress | `SlowLink` |
| 8 MB of small bodies never committed | They were embedded in each attempt, whose snapshot expired in transit | After such an abort they are uploaded, before the retry timeout starts | `SlowCommitRequest` |

A sender cannot see bytes move once its kernel or a proxy has them, and Node.js cannot limit that buffer. So a request with `Quire-Report-Progress: 1` gets the interim status 102 while its body arrives.
A timeout that grows with the size was rejected, since it would wait a minute for a silent node. A second connection that probes the node needs a thread for each request in Python.
Connect's library for Node.js exposes no socket, so TypeScript now posts with `node:http`, as Python does with `httpx`.

**Cost.** A Python thread for each upload, and for each listing or download of several requests. An unfinished generator holds its pin until it is closed or collected. A slow upload to a node of 0.5.0 still relies on doubling timeouts.
The interim responses broke uploads through nginx, which is [H72](bug-H72-uploads-behind-nginx.md).

**Tests.** Each case failed in both languages. `TestSlowRequestGetsInterimResponsesOnlyIfItAsks` covers the node. The reproduction scripts `advancing-listing-loses-its-pin`, `advancing-upload-expires`,
`python-commit-never-arrives-on-slow-link` (94 s) and `typescript-transfer-fails-on-slow-link` passed.
