# A stalled S3 copy of a version got 400

**Found by** a model-made check under faults, once. The copy had no effect, but an SDK does not retry a 400.

**Cause.** A stalled write is attempted at the last version that the gateway knew, so that it aborts if it was overtaken. That version may precede the request.
The source version was above it, and the cluster's `invalid_argument` went to the caller.

**Fix.** No refusal that may depend on the snapshot counts at such a version. The gateway checks the change journal, and then repeats the attempt at a version from during the request, or answers 503.
Ignoring every refusal of a stalled write was rejected on paper: in a busy cluster, a write over its quota would repeat for 30 s.

**Test.** `TestStalledCopyOfAVersionAboveTheKnownVersionIsNotInvalid` failed before, with and without a newer write of the destination.
