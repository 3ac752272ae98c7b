# Forwarded reads of all principals had one share of the turn slots

**Found by** a model-made reading of the code, after the [same mistake](bug-locks-1-shares-of-principals.md) in `TakeTurn`. In a simulated cluster, one principal's reads
of 16 top-level folders delayed another's read by 385 ms. It was not tried on real processes.

**Cause.** A gateway forwarded a read to the home of its folder without the caller's name, so the home charged `turn_slots` to the peer.

**Fix.** The peer message carries the name. The home uses it for `turn_slots` and the other slots of the read, and gives it no rights.
The transport still charges the memory at the home to the peer; the forwarding gateway charges its own to the caller.

**Cost.** The peer method `gateway.ForwardRead` replaces `gateway.ReadAtHome`.

**Test.** `TestForwardedReadsOfOnePrincipalLeaveTurnSlotsForAnother` failed before.
