# A cluster on too few hosts reported its stated fault tolerance

Found by model-made tests of the operator's tools and of membership. Twelve nodes reported f = 2 on four hosts, where two hosts had three of five
votes, and on hosts of 3, 3, 2, 2 and 2 nodes, where two had half of the nodes.

## Cause

The capacity for a fault tolerance counted nodes.

## Fix

`cluster init` and `cluster configure` refuse an f for which the hosts cannot keep the votes and the data. The status reports the number of
hosts whose loss also leaves a write quorum and a majority of the nodes, and a notice explains a lower one.

Uneven hosts are not refused, because a cluster grows one node at a time. Counting the majority in hosts was rejected: a minority of the nodes
could then commit.

## Evidence

`TestReportedToleranceOfLayouts`. The reproduction scripts `too-few-hosts-reported-healthy` and `host-loss-ends-node-majority` pass. They accept
the refusal and the notice.

## Cost

A cluster of over nine nodes on two hosts can state only f = 0. One that stated more before the upgrade keeps its voters and copies.
