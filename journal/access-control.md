# Access control and plain HTTP

All times are from a shared machine with a load average near 20.

## Problem

The cluster had one credential, root, checked once for each connection. Tokens must be limited to a prefix, work on
every node at once, and stop working within about a second, without slowing root.

## Where tokens live

| Option | Verdict |
|---|---|
| Signed, self-contained tokens | Revocation needs replicated state anyway |
| Objects under a reserved prefix | Every listing, watch, index and backup would have to hide them, and authentication would depend on a shard |
| The cluster map | Chosen. It is replicated, durable and already sent to every node. Each change copies it, hence the limit of 1,000 |

The secret is the access key id plus an HMAC of it. A forged secret is rejected locally, so an anonymous caller cannot
make a node ask the leader about tokens. The leader chooses the id. With an id derived from the request, a create that
was delayed past a revocation would have made the revoked secret valid again.

## Freshness

| Option | Verdict |
|---|---|
| Heartbeats only | A new token is unknown for up to 0.5 s, and an isolated node accepts a revoked one for ever |
| A leader read for each call | A round trip on every read at a fixed snapshot |
| Heartbeats, plus a leader read for an unknown token, in the background after 0.5 s, and blocking after 3 s | Chosen. At most 2 reads a second for each node while tokens are in use, and none otherwise |

The 3 s is a trade: a shorter limit would stall token calls at a fixed snapshot during each election.

## Enforcement

One table of rules wraps each method where it is routed. The plain HTTP handlers call the wrapped methods. The
alternative, checks inside the gateway, would have been spread over ten files and missed search.

| Step | Time, 3 runs | Allocations |
|---|---|---|
| The guard, for root | 28, 30, 31 ns | 0 |
| Prefix check of a folder transaction (7 moves, 1 range) | 304, 322, 335 ns | 2 |

Both are under 0.3% of a commit's 120 us budget. I did not repeat the end-to-end benchmark.

Searches and pins are narrowed, because they default to the whole store; refusing a pin would have broken the client's
automatic ones silently. Listings are refused, because a narrowed listing is a wrong answer. `TakeTurn` and
`Attributes` were added to the schema while this was written, which is the case that the two schema tests catch.

`http.CrossOriginProtection` allows every GET, which would let a page embed objects or start a CPU profile. The node
checks each request as if it were a POST.

## Plain HTTP

`http.ServeContent` would have given ranges and conditions, but it cannot turn a failed first read into a status, and
it hides the end of the range from the prefetcher. `http.ServeMux` rewrites `//` and `..`, so `/v1/` bypasses it.

300 MB on a 3-node `quire dev` cluster on 4 cores, alternating, in ms:

| | `quire put` and `get` | curl |
|---|---|---|
| Put | 1372, 2008, 2101 | 1452, 1596, 1726 |
| Get | 639, 554, 914 | 323, 332, 391 |

The get is not like for like: the Go client verifies the SHA-256 and curl does not. The serving node peaked at 163 MB
resident. Part buffers are not reused, because the slowest holder may still be receiving one.

## Browser check

In headless Chromium, a page on another loopback port tried a script tag, an iframe, a `no-cors` commit and a PUT
against a dev cluster, and a stored HTML object was opened directly. No stored script ran and nothing was written.
The committed tests send the same headers without a browser.
