# C22, H96: versioning rules had no limit, and their horizons were one message

**Found by** a model-made reading. A token without a prefix, or with a partial name, can version any number of buckets, and every replica keeps each rule in memory. 60,000 rules of 950 bytes were accepted in the simulation.

| Lead | Result |
|---|---|
| Versioning rules have no limit | A new one gets `too_large` once all rules take 64 MiB. Existing buckets, an administrator's retentions and a whole restore are exempt. Concurrent commits can exceed the limit by their own rules |
| `ExportHorizons` is one message | By arithmetic, about 100,000 long rules exceed its 96 MiB, and would stop the repair of their shard. The receiver now copies the rows in parts with at most 1,024 rules each. The protocol is unchanged |
| Restore fences have no limit | Wrong: the map keeps at most 32 active and 32 ended ones |
| `NoncurrentDays` never ran for a real day | One simulated run of 26 hours through S3: two versions were readable a minute before their day ended, and gone a minute after it |

**Cost.** The first new rule of a commit sums the table. One tenant's buckets can use up the limit for all.

**Tests.** `TestNewVersioningRuleIsRefusedAboveTheMemoryLimit`, `TestNewReplicaCopiesTheHorizonsOfManyRulesInSeveralResponses`. Neither case ran on real processes.
The second test at first passed without the receiver's split: it measured no response, and its pages of 64 bytes split the transfer anyway. It now has larger pages, measures each response, and fails without the split.
