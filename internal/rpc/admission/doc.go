// Package admission divides a limited resource, such as memory or processors, between tenants, and
// refuses the excess early. Each resource has one Queue. That of transactions, the Controller, finds its capacity from
// their latency. In front of those, the Scheduler limits the rate of a principal that slows the others.
//
// A request belongs to a Flow, which is a principal and a top-level prefix, and has a cost. One rule
// decides both whether it is admitted and in which order: the free capacity must cover its cost,
// plus an eighth of what its flow would then hold, plus an eighth of what its principal would.
//
// Invariants of a Queue:
//   - One flow holds at most about 4/5 of the capacity and one principal 8/9, so a newcomer does not
//     wait for work that cannot be preempted. Only AdmitAtOnce exceeds these shares.
//   - Under contention principals converge on equal shares, and so do the flows of one principal.
//     The requests of one flow are admitted in order of arrival, after its largest growing one.
//     Only a queue for time whose callers give up takes the newest first.
//   - No request waits for longer than MaxDelay.
//   - A request that does not wait takes one lock and allocates nothing.
//
// See journal/admission.md, journal/admission-by-delay.md and journal/neighbors.md.
package admission
