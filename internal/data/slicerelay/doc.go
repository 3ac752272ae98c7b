// Package slicerelay carries the slices of bundles from gateways to their readers through other gateways, while they
// would overload the voters. The frames of package feed then only name the commits. See journal/slice-relays.md.
//
//	sender.go   decides when to use relays, and sends each one the slices of its readers
//	relay.go    joins the slices of all gateways into one message for each reader
//	cache.go    keeps them at the reader until a frame names them
//	service.go  connects the three to the network
//
// Invariants:
//   - All state is disposable. A reader uses a bundle only if the record's hash proves it, and otherwise asks a holder.
//   - Senders name the readers, so no two nodes need to agree on a relay or on whether to use one.
//   - A slice leaves when its batch does, and arrives within three round trips. Its frame takes three and a half.
package slicerelay
