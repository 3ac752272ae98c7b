# A distant client could not renew its pins in time

A model-made test of the transfer fixes held 80,000 snapshots over a round trip of 250 ms, and all sampled ones expired. With 256 renewals
in flight, a pass took longer than the lease of 60 s.

The bound is now 2,048, and the pin for which `SnapshotAt` waits is exempt. The gateway's queue still protects the log. Renewing many pins
in one call was rejected, because it needs a new method.

`TestRenewalRateSustainsThePinLimitOverALongRoundTrip` shows it, and `TestClientBoundsItsRenewalsInFlight` has the new bound. The reproduction
scripts `transfers-6-renewal-slots-lose-pins` and `core-5-open-snapshots-stop-commits` pass.

By calculation, one client sustains 125,000 pins up to 0.98 s for each renewal. More of a burst now waits at the gateways.
