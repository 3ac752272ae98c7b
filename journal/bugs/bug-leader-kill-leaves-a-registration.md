# After a leader's death, a transaction waited 250 ms for a write that had aborted

`TestFailureOfOneNodeDelaysTransactionsBriefly` allows 300 ms after the kill of the leader of three. 4 of 830 runs took 309 to 340 ms, and the [new election timeouts](../adaptive-elections.md) were suspected.

**How it was found.** With only that fault, 9 of 303 runs formed a second mode at 215 to 358 ms, against at most 150 for the rest. Their elections took as long as the others'. A dump of all goroutines 190 ms after the kill showed
one transaction that waited for a folder's turn, and a log of each registration showed for what. One batch of 200 runs, with shorter periods and fewer log lines, had no slow run.

**Cause.** A commit registered its writes at each folder's home. If that call failed, the gateway registered them in its own table. It sent the end only to the home. When the home was the dead node, the gateway had become
the folder's new home, and the commit aborted, the local registration stayed for its timeout of 250 ms. The retry of that very transaction waited behind it.

**A wrong guess.** A resent duplicate, whose write the home would never observe. That case was handled.

**Fix.** Folder leases at the leader have replaced the registrations.

| Build | Runs | Slowest transaction |
|---|---|---|
| With registrations | 303 | 358 ms |
| The gateway also ends its own registration (an experiment) | 300 | 126 ms |
| With folder leases | 438 | 124 ms |
