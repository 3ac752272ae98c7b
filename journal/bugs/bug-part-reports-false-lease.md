# A later upload part reported a lease that it did not have

Found by a model-made test of the core. Every part of an upload expires with the first, but each reported the full `lease_ms`. A JSON
client that renewed after a third of that time got `upload_expired`. The Go client renews from the first part, and was not affected.

A later part now reports the time that remains, and renews the lease if that is less than half. Renewing for every part was rejected,
because it adds a log entry to each. No reported lease exceeds the 24 hours that a renewal can hold.

Test: `TestEveryPartLastsForItsReportedLease`. The tester's script passes. Cost: one log entry for each part of an upload that is
older than half a lease.
