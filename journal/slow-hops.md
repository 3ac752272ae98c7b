# Why a hop takes 10 ms on 59 machines

**Question.** [Earlier runs](medium-cluster.md) had an idle round trip under 3 ms, and 7 to 14 ms under load on machines that were 20% busy. Is that the cost of waking an idle
virtual core, of the packets, or a queue inside Quire? The answer decides whether to remove round trips, packets or CPU next, and one machine has neither the tunnels nor the hosts.
The test compares bare TCP beside the load with Quire's own stages, with and without idle-priority loops that keep every core awake.
