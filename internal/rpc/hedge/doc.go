// Package hedge decides when a request is sent to a further peer, and bounds how often.
//
// A Policy measures one kind of call at all equivalent peers, and calls it late at the 95th percentile. A Latency
// measures it at one peer, so that callers choose the fast ones. A Budget pays for hedges and retries. A Hedger
// combines them for a call with a fixed list of candidates. See journal/one-hedger.md.
//
// Invariants:
//   - Delays follow measured latencies, so uniform slowness causes no more hedges than uniform speed.
//   - Beyond a bounded burst, wasted attempts are at most a twentieth of the successful ones.
//   - The failover from a peer that has failed is no hedge, and needs no budget.
package hedge
