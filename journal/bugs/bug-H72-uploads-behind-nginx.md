# H72: Python and TypeScript could not upload through nginx

Found by a model-made tester of [H32](bug-H32-advancing-transfers-expire.md), whose fix caused it. It was never released. Behind nginx with its default settings, 9 MB failed with `unavailable` after 30 s.
TypeScript also waited 6 s instead of 3 s for a paused node, with a part of 4 MiB or a new TLS connection.

**Cause.** nginx forwarded `Quire-Report-Progress`, and apparently took the node's status 102 for the final response. Node.js restarts a socket's timeout once while a write is pending.

**Fix.** The header is hop-by-hop: a node honors it only if `Connection` names it, and a proxy replaces `Connection`. An option was rejected, since the default would still fail.
TypeScript has its own timer, which each written 64 KiB, interim response and chunk of the response restarts.

**Cost.** Behind an HTTP proxy, a slow upload gets no reports, and relies on doubling timeouts as with 0.5.0.

**Tests.** `TestSlowRequestGetsInterimResponsesOnlyIfItAsks` and `transport-test.ts` failed before the fixes. The tester's script passed in both languages, and a part to a paused node timed out after 3.0 s.
The four reproduction scripts of H32 still passed.
