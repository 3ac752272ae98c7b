# A node that lost large packets was ready and healthy

**Symptom.** With packets above 1,400 bytes dropped, every put of 4,000 bytes through one node failed, while `/readyz` answered 200 and the status was healthy.

**Cause.** Heartbeats, probes and snapshot requests all fit in a small packet.

| Option | Verdict |
|---|---|
| Pad the heartbeats | Rejected. The node would go silent, and nothing would name the cause |
| Pad the leader's probes | Rejected. A leader with the fault blames everyone else, and its traffic grows with the cluster |
| **Each node exchanges 9 KiB with the next three members in turn, every 4 s** | Chosen. A node that fails twice with each, right after a small message has passed, reports itself |

The status names it, and the leader lists it as down for routing while a majority remains. It then fails `/readyz`. A leader with the fault hands over.
The large message uses the read lane, and closes its connection after a timeout, since a lost packet blocks everything behind it.

**Limits.** Detection takes 12 to 16 s. A loss only between two zones, or between some pairs, is not found. The node's data is not repaired unless it falls behind or is stopped.

`TestNodeThatLosesLargePacketsIsReportedAndAvoided` covers it, and the reproduction script `mtu-mismatch-is-not-reported` passes.
