# A gateway that resumed from a pause backdated writes (W23)

Found by a model-made tester. A write just after the resume got a change time from before the pause, so S3 answered 304 for a changed object.

**Cause.** A sample of a voter's wall clock was extrapolated from the time of its processing. Two replies that had waited through the pause made the median, which overrules the local clock.

**Fix.** A reply that is processed more than 500 ms after its request is no sample. Extrapolating from the request instead would err toward the future, and commit times never decrease. It costs nothing.

`TestClockSampleThatWaitedThroughAPauseIsIgnored` shows it. The reproduction script `resumed-gateway-backdates-writes` passed in one run, which proves little, since it often misses.
