# A few hundred large headers without a credential closed other handshakes

**Found by** a model-made reading of [SEC20](bug-SEC20-anonymous-connection-memory.md). On a node of 1 GiB, 400 unfinished headers of 60 KB closed an earlier connection before it had sent its token.

**Cause.** Each such header is charged 1.5 MiB, so about 170 fill the budget, and the oldest connection was closed whatever its size.

**Fix.** While the connections that have sent over 6 KiB take over half of the budget, the oldest of those is closed. Beside a flood of idle connections the oldest of all is closed as before, so an honest upload is not preferred.
Grouping by source address was rejected: beside a flood from many addresses it would select an honest proxy.

**Cost.** None seen. A flood of connections that are as small as a handshake still closes the oldest, but needs about 1,500 of them within one handshake.

**Test.** `TestLargeHeadersCloseNoHandshake` failed before. On the real node the earlier connection is now answered, at a peak of 222 MiB.
