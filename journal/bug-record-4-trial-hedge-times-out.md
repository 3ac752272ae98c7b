# A trial hedge times out on a faster link

**Open**, and a regression against 0.3.0. A model-made test of [the trial hedges](bug-transfers-1-no-hedge-at-one-slow-node.md) limited the link to one
of three nodes to 0.9 Mbit/s, and the other two to 6.4 Mbit/s. The longest get of 4 MiB took 28 to 40 s, and 8.4 s with the client of 0.3.0.
With 20 Mbit/s on the other links it took 39 s and 4.4 s. The effect is a delay only. The reproduction script is `record-4-trial-never-wins-on-limited-link`.

## Cause

`internal/client/routing/trial.go` counts only a completed trial as a win. The first trial has a timeout of 0.6 s, later ones at most half of `Config.Timeout`
(5 s by default), and each is followed by a cooldown of eight times its duration. At 6.4 Mbit/s, 4 MiB take 5.2 s, so every trial is canceled and the slow node is never avoided.

## Options

None was attempted.

- A longer timeout takes more of a link that all nodes share. Trials already cost 7% there, and `TestSlowTransfersCompleteNearTheLinkRate` allows 10%.
- A trial whose byte rate is clearly higher than the first attempt's could continue past its timeout. `transport.TransferMeter` measures only time, for each connection. This needs
  byte counts for each attempt, and for puts the server would have to report them.

## Evidence

`TestKnownIssueTrialHedgeTimesOutOnAFasterLink` failed in 20 of 20 runs, with a get of 38 s in virtual time. It passes if all three links have 6.4 Mbit/s,
or if the other two have 800 Mbit/s.

## Workaround

Set `DisableDiscovery`, and omit the slow node from `Endpoints`.
