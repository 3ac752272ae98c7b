# C2: copies within one commit expanded without a reservation

A model-made test of the clients found it. Sixteen recursive copies into their own source turn one inline body of 32 KiB into 2 GiB of
descriptors. The gateway died, and the client's hedges took the request to the other nodes.

## Cause

The planner counted the sources that it loaded. A copy of a key that the transaction had written loads nothing, and shares its
descriptor until `setChangeTimes` copies each one. The bundle limit was checked only after that. Derived keys were never counted.

## Fix

`chargeMutations` measures the final mutations while they still share descriptors, checks the bundle limit, and reserves what the request's
own estimate did not cover. Every commit passes it, so no kind of write needs its own rule. The planner reserves only what it holds
itself: sources, derived keys and re-encoded descriptors. Charging each copy as it happens was rejected, because a chain of moves would
pay for keys that it never writes.

A commit also reserves for its metadata entries, so that a watch on an equal node can decode it.

## Tests

Five of the six cases of `TestExpandingCommitsReserveTheirMutations`, and `TestCommitThatNoWatchCouldDecodeIsRefused`, fail on 9ae7499. The
reproduction script `recursive-copies-crash-cluster` passes.

`TestRandomlyCombinedLoadsEndNoProcess` combines such requests with the older loads, on three processes under `RLIMIT_DATA`. On 9ae7499 a
process ended in the third combination. With the fixes of C1 to C5, ten runs with six seeds peaked at 665 MiB.

## Cost

One more pass over a commit's keys. Moves and copies to long prefixes that a small node used to survive may now get `too_large` there.
