# Nodes of one machine counted as separate hosts while a member was down (L32)

Found by a model-made tester. With one member down, three nodes joined from one machine, or two moved to a third's. The status tolerated one host, and the loss of that machine lost objects.

**Cause.** `inferHosts` changed nothing while any member was down, and a join compares its boot id only with members that have reported already.

**Fix.** Running nodes with one boot id always become one host. Only the split of a host waits, and only for the nodes of that host. A joiner's boot id need not be stored:
the planner gives data only to nodes that are up, and merges their hosts earlier in the same pass. The cost is that a merge starts moves during an outage.

`TestHostsMergeWhileAMemberIsDown` fails without it. The reproduction scripts `nodes-joining-together-count-as-separate-hosts` and `moved-nodes-keep-their-hosts-while-member-is-down` pass.
