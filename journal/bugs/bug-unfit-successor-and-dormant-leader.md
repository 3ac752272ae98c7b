# A stalled successor, and a leader that stayed dormant

A model-made review suspected both, and the Go tests below reproduced them. Neither was run on real processes. The fixes change no format.

| Effect | Cause | Fix | Test |
|---|---|---|---|
| A leader that heard no majority of the members never handed over, so nothing committed | It chose the first voter that answered, although that one had a stalled disk and ignored the transfer | A voter that cannot campaign answers that it is no successor | `TestHandoverSkipsAVoterWithAStalledDisk` |
| After a forced recovery, the configuration named the leader as dormant for good | A dormant voter took over before its dormancy had ended, and a leader skipped itself | A leader ends its own dormancy, and still never starts it | `TestLeaderEndsItsOwnDormancyAfterAForcedRecovery` |
