# One tenant's range leases stopped every commit for 20 s

A model-made tester sent 1,000 `TakeTurn` calls with 250 disjoint prefixes each. No other tenant committed through any node for 17 s.

**Cause.** One `Queue.Advance` compared each waiter with every holder, range by range, under the mutex that each append takes. Reading found three more
quadratic paths: blocked holders were compared again at every `Advance`, each ended lease scanned the waiters, and `AdmitRecord` compared each key in the range of a former holder with all holders.

**Fix.** The work between two advances has a budget of steps, for each principal and in total. A waiter beyond it keeps its position and is examined by a later
`Advance`, after the table's pause. A blocked holder remembers its blocker. A record that exceeds the budget is blocked, gets a lease for its keys, and then needs no comparison.
A lease is charged 512 bytes for each range, which bounds one scan.

**Rejected.** A test against the union of the holders' ranges, or an interval tree, helps only disjoint leases: one shared range brings the scan back.
A total budget alone would make other tenants' leases wait behind the costly ones. Merging ranges could make a lease cover another tenant.

**Cost.** A principal holds about 200 leases of 256 ranges, and further transactions run without one. A group of guarded writers of one key is split after about 700.

**Tests.** `TestAdvanceDefersTheLeasesOfACostlyOwner` and `TestRecordThatIsCostlyToCheckGetsALease` fail without the budget. `TestBlockedHoldersAreNotComparedAgain` guards the budget against a livelock.
The reproduction script `many-range-leases-stall-all-commits` passes with a longest gap of 0.1 s, and of 0.6 s with 5,000 calls on a busy machine. The trigger through lost conflicts was not rerun.
