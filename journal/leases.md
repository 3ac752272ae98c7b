# Ordering garbage collection against commits

**Problem.** A chunk or a bundle batch is written before the record that references it. A collector must never delete
one that a record can still commit, and a grace period on a clock is no proof of that.

**Options.** These were compared by reasoning; nothing here was measured.

1. *A lease epoch per gateway, opened and closed through the log* (the starting design). It costs a log round trip
   before a gateway's first write, a rotation entry per gateway every few seconds (300 gateways, mostly idle), and a
   rule for handles whose gateway died. Each record must list every epoch that it depends on.
2. *One lease floor for the cluster.* A chunk's epoch is the log time, in seconds, at which its upload began. The floor
   trails log time by the lease period, and a slow upload holds it back with an expiring entry, as a pin holds the read
   floor. A record carries one number, its oldest epoch, and aborts if that is below the floor.
3. *For bundles, no lease at all.* A record cannot commit once the conflict floor has passed its snapshot. So a batch
   stores the newest snapshot among its bundles, and is garbage when a past conflict floor is above that snapshot and
   every shard is durable through that point of the log. The certifier publishes that as `bundle_floor`.

**Choice: 2 for chunks and 3 for bundles.** Writes need no allocation step, a gateway has no state, and an upload
can continue through another gateway.

**Price.** One slow upload delays the collection of every chunk written after it began. Bundles stay for the 30 s
conflict window even when every replica has applied them.
