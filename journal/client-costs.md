# Client costs: decoding listings and buffering streams

All figures are from a 32-core machine that was busy with other work, three runs each.

## Decoding

The generated decoder allocates one message per listed entry, which the client would then copy into its own type. A
direct decoder for `ReadResponse` fills the final slice instead. For 50 entries and a manifest
(`go test -bench DecodeFolderResponse -benchmem`):

| Decoder | Time | Allocations | Bytes |
|---|---|---|---|
| Generated, without the copy | 9.4-9.7 µs | 62 | 7,752 |
| Direct | 7.9-8.2 µs | 4 | 5,057 |
| Direct, with a fast path for one-byte tags and lengths | 6.9-7.7 µs | 4 | 5,057 |

The expectation that allocation dominated was wrong: the time gained is small. The direct decoder stays for the 58
allocations, since a whole folder transaction now makes 86 (17 KB), transport included. A property test holds it to the
generated encoder. In a profile of one sequential client, system calls are the largest cost, a third of the samples.

That decoder was later replaced by packed listings ([roofline-first-releases.md](roofline-first-releases.md)), which also save the server's messages.

## Streams

A 300 MiB body through one node on loopback. Peak resident memory includes about 12 MiB of an idle client.

| Calls in flight | Put | Peak memory | Get | Peak memory |
|---|---|---|---|---|
| 3 | 0.64-0.71 s | 43-51 MiB (66 in an earlier run) | 0.25-0.29 s | 58-73 MiB |
| 2 | 0.67-0.71 s | 31-43 MiB | 0.34-0.36 s | 51-67 MiB |

Uploads reuse their buffers and keep three parts in flight. Received frames are never reused, so most of a reader's
memory is garbage that awaits collection. Three pieces put a stream at its budget of 64 MB, so readers prefetch two, at
a cost of about a quarter of the loopback throughput. Reusable receive buffers would allow both.
