# KL14: an audit record was lost with one disk

**Found by** a model-made reading of [the audit log](../audit-log.md), which admitted it, and reproduced in the simulation. A revocation on full disks took effect, and its record existed only on the node that took the call.

**Cause.** A record that cannot commit waits in the node's spool.

**Fix.** The node copies each change of its spool to f other nodes, on other hosts if it can, before the call runs and before it returns. Each of them commits the record later. The commit already depends on the
record's key, and never replaces a result by an intent.

**Rejected.** Refusing a call without those copies: a recovery must run when no other node answers.

**What remains.**

| Case | Why |
|---|---|
| No other node answers within 250 ms, or they run 0.5.0, and the disk is lost | See above |
| A forced recovery drops the commit of a record | It drops the log from some point on, and the intent precedes its call, so it drops the call's effect too. Only a revocation can survive that |
| Calls before the first retention | The log begins there, as documented. Each record takes two versions, which a cluster without history does not pay |

**Cost.** While nothing commits, an administrative call takes two more round trips, or up to 0.5 s. If the removal of a refused attempt does not reach a node, that attempt is listed as `outcome_unknown`.

**Test.** `TestSpooledRecordOutlastsTheDiskOfItsNode`. It was not run on real processes.
