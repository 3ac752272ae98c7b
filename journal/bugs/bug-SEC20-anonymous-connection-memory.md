# Connections without a credential took a node to twice its memory limit

A model-made tester opened 950 connections that each sent most of an HTTP/2 frame of 1 MiB. Headers of short lines and partial TLS handshakes did the same.

**Cause.** Only the limit of open files bounded these connections, and `net/http` buffers a frame or a header before any handler runs.

**Fix.** Frames have at most 16 KiB. A connection without a credential is charged 32 KiB, and 24 bytes for each byte that it sends, up to 1.5 MiB. Above a quarter of the
memory the oldest is closed. The S3 gateway does the same within 256 MiB.

The same mistake was open to a token holder, who could send one valid request on each connection and then an unfinished header: 973 MiB on a node of 512 MiB.
`HeaderBudget` charges those bytes to a second budget, so that strangers cannot close such a connection. The open files count for at most one connection in each 64 KiB of memory, which bounds idle ones.

**Rejected.** A count of memory / 1 MiB would close the handshakes of a few hundred honest clients that connect at once. Closing the largest connection first would,
beside a flood of idle ones, always select an honest upload.

**Cost.** A node of 512 MiB takes about 5,000 connections of one token, and 1,600 handshakes at once. HTTP/2 uploads use more frames; that was not measured.

**Tests.** `TestReceivedBytesCloseTheOldestAnonymousConnections`, `TestUnfinishedHeadersAreLimitedByMemory` and `TestNodeAnnouncesTheSmallestHTTP2Frames`.
The reproduction script `anonymous-connections-exceed-memory` peaks at 99 MiB (frame), 220 (header), 89 (handshake) and 147 (idle). A copy with a token peaks at 220.
