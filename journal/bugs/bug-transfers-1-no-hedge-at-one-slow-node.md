# Transfers stayed on a node with a slow link

A model-made test of the transfer fixes limited the link to one of three nodes to 1 Mbit/s. A get or put of 4 MiB took 35 s, where
0.3.0 took 0.7 s. The fix of [H10](bug-H10-slow-transfers-time-out.md) suppressed every hedge while bytes flowed, as if all nodes shared the bottleneck.

Such a call now gets a trial: one hedge with a timeout, followed by a cooldown of eight times its duration for the whole client. An
abandoned trial retires its connection, since nothing else stops a frame. A node that loses is avoided for at least 15 s. Comparing
byte rates was rejected, because a client does not learn how many bytes of a request have arrived.

The first version let a trial run as long as its transfer had, which cost 19% on a shared link. It also raised the time of the transfers at 8 KB/s
from 46 to 69 minutes, through ordinary hedges that began before the first progress report. Those now wait 2 s beside a slow transfer.

`TestTransfersFailOverFromAGatewayWithASlowLink` shows it. `TestSlowTransfersCompleteNearTheLinkRate` replaces a test that forbade
all hedges at 1 MB/s. It allows 10% above the link's minimum time, also at 8 KB/s. The reproduction script
`transfers-1-no-hedge-at-one-slow-node` passes: the longest get took 0.84 s, and the longest put 0.94 s.

Trials cost 7% of a shared link in that test. A client that has only one commit gateway makes none.
