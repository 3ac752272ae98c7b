# SEC19: tenants with an equal `turn_id` shared a lease

**Found by** a model-made tester. One tenant's renewals kept another's expired lease, and its `EndTurn` ended it.

**Cause.** The ticket was the caller's `turn_id`, and a ticket is the only proof that renews or ends a lease.

**Fix.** The ticket derives from an HMAC of the id and the principal under the cluster's upload secret, so another tenant can neither hit nor compute it. A folder's turn
had the same flaw once in 65,536 folder names; its ticket now mixes in 47 bits of the name's hash, not 16.

**Rejected.** Comparing principals in the leader's table: the release message has none, so that is a protocol change.

**Cost.** A waiter whose polls alternate between releases, or span a key rotation, takes a second position in the queue, and the first expires.

**Test.** `TestTenantsWithAnEqualTurnIDGetSeparateLeases`. The reproduction script `tenants-share-lease-of-equal-turn-id` passes.
