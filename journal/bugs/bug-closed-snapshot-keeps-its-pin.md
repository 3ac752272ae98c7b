# A snapshot that was closed during an election kept its pin

`TestAllDisksFilledByAnotherProgram` failed in 2 of 58 runs: 56 s after the deletes, puts still got `no_space`. A log of the
watermarks and the pin commands showed a pin from before the deletes, which stayed for its lease of 60 s.

| Cause | Fix | Test |
|---|---|---|
| A gateway kept retrying a canceled pin request until there was a leader. The pin then followed its own removal in the log | It awaits the attempt in flight, and starts no other | `TestCanceledCommandIsAwaitedAndNotRetried` |
| The client abandoned the removal after 1 s, which an election or a restart can outlast | It continues in the background for up to 60 s. With retries only for `Config.Timeout`, 2 of 179 runs still failed | `TestUnpinIsRetriedAfterCloseReturns` |

The test then passed 219 of 219 runs.

Canceling the attempt in flight was rejected, because its entry would then hold no admission slot. An attempt that the network
delays past the removal still leaves a pin for one lease. No format changes.
