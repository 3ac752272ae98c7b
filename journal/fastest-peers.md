# Snapshots through the fastest peers

**Problem.** On [59 machines](medium-cluster.md) the hosts withheld between 0 and 55% of the gateways' cores, and each machine kept its share for minutes. Clients
rotated evenly over the gateways, and a gateway changed its witnesses only after a timeout. The detector of slow nodes marks one outlier, and not a spread. The
gateway takes part in five of a transaction's six round trips, since the commit follows the snapshot.

A client now compares the gateway of its rotation with a random other one, and takes that if its snapshot calls are a fifth faster. Taking the fastest of all was
rejected on paper: every client would choose the same one. With two choices a gateway gets at most twice its share. A gateway asks the fastest followers as witnesses.
An estimate includes the time since an unanswered call, so a paused peer loses its traffic within a round trip. It expires after a second, so a recovered one returns.

Simulation: 3 voters, 6 gateways, 6 storage nodes, 2,000/s, a round trip of 2.1 ms, three seeds. The gateways add 0 to 5 ms to what they send, and the voters 0, 4 and 1 ms.

| Choice | p50 ms | p99 ms |
|---|---|---|
| Rotation | 44.2, 44.1, 44.3 | 81, 88, 96 |
| By latency, for both gateways and witnesses | 31.3, 31.0, 31.4 | 64, 67, 70 |

The leader, the homes and the relays are not chosen this way.
