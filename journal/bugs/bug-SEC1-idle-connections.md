# Idle connections without a credential ended a node

**Found by** a model-made test: 1,100 connections that each sent `GET /healthz` took every descriptor, and the node exited at its next checkpoint.

**Cause.** The listener accepted without a limit, and a node that cannot open a file stops.

**Fix.** Accepted connections may take 80% of the open files, and those of clients 75%. That alone keeps the node alive but lets strangers exclude everyone, so connections that have presented no
credential get 25%, and a new one evicts the oldest. Refusing the new one would also refuse every legitimate caller, who is anonymous until its first request. The limit is read at each accept, since it can change at run time.

A model-made test then broke it: with 55% held by clients, strangers reached 80% below their own share, and excluded peers too. Above 70% in all, their share is now 3%.

One valid token could still take all 75%. A token now gets 8/9 of what other tokens leave of 70% (`TestOneTokenLeavesConnectionsForOthers`).

**Cost.** Three `getrlimit` calls for each connection, and a mutex for each HTTP request. A flood of a quarter of the limit within one handshake can still evict that handshake.

`quire-s3` had the same defect, and now uses the same code. `TestAnonymousConnectionsExcludeNoCaller` shows it.

**Tests.** `TestAnonymousConnectionsExcludeNoClient`, `TestConnectionsAreLimitedByTheOpenFileLimit`. The reproduction script `idle-connections-exhaust-descriptors` passes.
