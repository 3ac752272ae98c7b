# The manual said that voters hold no data (W155)

A model-made tester found bundles with inline bodies on nodes with `--role voter`.

**Cause.** The manual was wrong. Commit gateways that are no storage nodes have blob groups for bundles, and the voters are the commit gateways unless one is declared.
On six processes, three of them voters, each voter had the inline bodies in its bundle log. With three declared gateways, those had them and the voters did not.

**Fix.** The manual now says so, and that every role needs a persistent disk. The code is unchanged: those groups have the same write quorum, repair and removal checks as the others, and count toward `tolerated_failures`.
In both clusters, killing one such node lowered that figure to 0, and its replacement by an empty one lost nothing. A loss needs more than f lost disks, which the manual already excluded for all roles.
