# The index tests' delay no longer made a node lag

`TestMoveAcrossDelayedSourceOrPartition` failed its own precondition: 0 of 60 moves had a delayed answer. No answer was wrong.

The fault delayed reads only on connections that the node had dialed. Since gateways push whole batches to all serving voters, a voter's replica and builder
get their commits on accepted connections, and need no reply. So the fault had become ineffective, and with it the pauses of the random index faults, which use the same delay.

The delay now also covers accepted connections of the bundle lane. Queries use other lanes, so the node still answers at once, from old generations.
With unchanged assertions, 60 of 60 moves had a delayed answer in two runs.
