# A large table of erasures silently stopped repair (H17)

Found by a model-made tester. With 148 MB of pending erasures, or 285,000 on a slow link, a new node never got a shard, and nothing was logged.

**Cause.** A replica without ranges needs the retention table of the version at which it starts. That came in the answer to a probe, which is limited to 96 MiB and 2 s, and whose error was dropped.

**Fix.** `shard.ReadRetentions` sends one snapshot of the table in pages on the bulk lane, each with its own timeout, and renews the lease of the transfer. The receiver first makes the snapshot's
version durable and reports it. Otherwise the feed would drop the commits after that version during a long transfer, and the repair would start over for ever. A failed transfer is logged,
and the warning of a replica without sources names the last error of a probe.

The probe negotiates the pages, so no cluster version is needed. With a node of 0.5.0 on either side the table still comes in one message.

**Cost.** A source keeps one snapshot at a time, and other receivers wait or ask another replica. The table's size is not bounded by this change.

`TestNewReplicaCopiesALargeRetentionTableInPages` fails without it. The reproduction scripts `pending-erasures-block-repair` and `permitted-erasures-block-repair-on-slow-link` pass.
