# Why congestion became collapse

**Problem.** On [59 machines](medium-cluster.md), 800 range leases a second came with 24,000 lease calls, and the rate fell to a third. A rule that avoids leases hid it.

**Reproduction.** The simulation had never shown it, because its delays were constant. A burst did: 90 ms round trips for 3 s, at 2,000/s, with that rule off.

**Wrong guesses:** that one lease covered most keys; and that 4,096 waiters with six polls and renewals a second explained the count, which even matched.

**Cause.** A trace of one lease showed nine calls, several of which ended after 50 ms. Any failed call to the leader, even one that its caller canceled, made the gateway forget the
term. The next voter's answer then looked like a new leadership, which abandons every call older than 50 ms. Each lease ends by canceling its renewal, so proposals and read rounds were
resent continually, but only once they took 50 ms. The tracker now abandons calls only for another leader or term.

**A second amplifier.** Turns expired after 350 ms, and the leader awaited a predecessor for at most 100 ms, whatever a commit took. Both now follow the duration of recent commits.

One simulated run each; the calls are per second, during and after the burst.

| Build | Lease calls | Proposals | Aborts |
|---|---|---|---|
| Early leases | 3,091 | 1,238 | 12.3% |
| Early leases, calls kept | 1,473 | 711 | 11.5% |
| Default rule, calls kept | 3 | 846 | 10.8% |
| The same with longer turns | 0 | 1,135 | 2.9% |

With 1% of the functions taking 450 ms, the simulation made 45 lease calls a second and failed nothing. Early leases have not run on machines again, and the rule stays.
