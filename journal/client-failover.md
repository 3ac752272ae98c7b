# Client failover: hedge on silence, avoid on comparison

## Problem

A paused gateway, or one cut off from the quorum, accepts a request and does not answer. It must cost a transaction well
under a second. The transport's failure detector needs about 1 s of silence, and never fires for a gateway that is cut
off, because that gateway still answers pings.

## Options

The first two were rejected by reasoning and not built.

| Option | Result |
|---|---|
| A short timeout per attempt | Cancels slow but healthy attempts, and turns each slow commit into an unknown outcome |
| Hedge every call after a fixed delay | Doubles the load exactly when an overload makes every call slow |
| Hedge after 200 ms if the gateway has answered nothing else, and after 1 s if it has | Chosen |

A resent commit has the same id and snapshot, so commits hedge as reads do. The first attempt runs on the caller's
goroutine and a hedge on the timer's, so a normal call starts no goroutine.

A gateway is avoided only when another one answered the same call. Marking on each failure would mark every gateway
during an election. It returns when a background probe gets a fresh snapshot from it, and not after a fixed period, which
would make user calls pay the hedge delay again at each expiry.

## Measured

In simulated time (`TestFailedGatewayIsAvoidedUntilItRecovers`), with one of three gateways paused, stalled or refusing,
300 sequential folder transactions over 30 s wait under 250 ms in total.

## Refusal after an unknown result

A refusal such as `not_found` can follow an attempt that is still in flight. The client then resolves the id, and returns
the refusal only if the resolution is what got logged. For the same reason, a `Transact` under an idempotency key that
ends without a commit resolves its current id: the request of a crashed caller could otherwise commit after the error.

## Commit gateways in a minority

The limit of 20 attempts/s at other members, added after the collapse in [fleet.md](fleet.md), also capped a client whose
commit gateways were all reachable but cut off. With many gateways a call could even time out before it had tried them all.

Lifting the limit once gateways are avoided would restore the collapse, because an election makes a client avoid all of
them. So a client keeps **one** fallback member, the last that answered in place of a gateway, and prefers it only to
gateways that have also failed a probe, which begins at least 0.5 s later. After three gateways a call alternates with
other members, within the same limit. In `TestOneOtherMemberReplacesCommitGatewaysInAMinority` (12 cut-off gateways, 30
members), 1,000 transactions use one member and never wait; before, they went to 28 members.
