# `QuireNoLeader` never fired with the manual's scrape configuration

Found by a model-made test of the manual. After two of three nodes were killed, the survivor answered `/metrics` with 503, and after 75 s the alert was not even pending.

## Cause

A node without a quorum refused every token, so an outage also removed all metrics, those of the disks included. The rule was empty without a series, as it is when every node is down.
`QuireDataUnavailable`, `QuireReducedRedundancy` and `QuireUnhealthy` read only the leader's series, so they were silent too.

## Fix

If a node cannot confirm the tokens, it serves `/metrics` to those that have that right in its last known table, also after a restart. They get no other right, so no names of tenants or folders.
`QuireNoLeader` also fires when every scrape fails, and the other three rules include its condition. A change of the rules alone was rejected, since `QuireDiskFull` could still not fire in an outage.
`TestNodeWithoutQuorumServesOnlyMetricsToKnownTokens` and the second case of `deploy/prometheus-alerts.test.yml` show it. With real processes and Prometheus, the alert fired after 40 s.

`QuireReadsFailing` had the same blind spot: a read whose token could not be confirmed was refused before it was counted. It counts now; `TestReadsWithUnconfirmedTokensCountAsFailed` shows it.

## Cost

A token that is revoked while a node is cut off reads that node's metrics until the node hears of it. An outage raises two critical alerts.
