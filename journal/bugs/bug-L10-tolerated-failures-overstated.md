# `tolerated_failures` counted nodes that could not stand in

Found by model-made tests of membership, storage and the operator's tools. The number counted a node that was still copying, so that destroying that many
lost bodies; a node with a stalled disk; and, with two of five nodes declared as voters, storage nodes of which every write needed all three.

## Cause

It was derived from heartbeats and member counts alone.

## Fix

It is the minimum, in hosts, over the majority of nodes, the voters, the write quorum, and every shard and group. A node that is copying,
unverified, stalled, full, lagging or restarted since its heartbeat does not count where that matters. Each node syncs one byte every 3 s, so that an idle
disk's stall shows, and reports a stall after 3 s. Syncing inside the status request was rejected, because one slow sync would fail it.
The five nodes above now report 0, and 1 if the operator states that. The first version lowered their default to 1. A model-made test of that
version destroyed two of its three voters, which the earlier five had survived, so the default follows the node count again.

## Evidence

`TestToleratedFailuresExcludeDoubtfulNodes`, `TestStatusReportsStalledDiskOfIdleNode` and `TestReportedToleranceOfLayouts`. The reproduction scripts
`copying-node-counted-as-tolerance`, `stalled-disk-counted-as-tolerance` and `voter-roles-overstate-tolerance` pass.

## Cost

One small sync every 3 s on each node. A stall shows after up to 7 s. A cluster whose full disks leave fewer than f spare hosts is not healthy.

## Two false explanations

A model-made test of the operator's tools found that the status advised removing dead nodes when only disks were full, and called the nodes of a single host "hosts". Each case shared the text of another,
and now has its own (`TestFullDisksAreNotReportedAsDeadNodes`, `TestToleranceNoticeOfASingleHostCountsNodes`).

## Not a bug: 1 while shards lack a copy

A model-made test once saw `tolerated_failures` 1 for 3 s beside "shards lack a copy". With f=1 a shard has three copies and needs one, so both are true while a running node copies its shards again.
Both figures come from one set of reports (`TestToleratedFailuresCountTheRemainingCopiesOfAShard`). A simulation deleted one shard store, waited for that status and destroyed another storage node. In 10 of 10 runs, commits continued and every object was read.
