// Package feed distributes the commit order from the voters to the shard replicas and the index builders.
//
// Each node has one subscription at one relay, with a filter of key ranges for each of its readers. The relay
// routes each decided log entry once, and pushes one-way frames. Nothing is retransmitted: a reader that
// lacks commits before the node's window of frames takes them from another source.
//
//	slicing.go       cuts a bundle into slices at the gateway
//	server.go        retains a voter's decided entries, and answers fetches
//	relay.go         routes commits and schedules frames; relaydriver.go drives one for each partition of the subscribers
//	subscription.go  keeps a node's window and renews its subscription; client.go drives it
//	tail.go          reads the stream for an index builder
//	fetcher.go       fills gaps, hedges a late frame, and replaces a relay that does not answer
//
// Invariants:
//   - A page or a frame lists every commit in (after, through] that writes into its ranges. It may list others.
//   - Each frame names the generation of its filters, so a lost, repeated or late one cannot hide a commit.
//   - A reader uses a bundle only if the record's hash proves that it omits no slice in the reader's ranges.
//   - Every voter serves the same commits, so a node may switch voters at any time.
package feed
