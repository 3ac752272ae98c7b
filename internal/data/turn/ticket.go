package turn

import (
	"cmp"
	"math/rand/v2"
)

// Ticket identifies a turn, a range lease or both, and is 0 for none. From its highest bits down it holds 16 bits
// of the home's node id, leaseBit, 31 random bits, and 16 bits of the hash of the turn's folder.
type Ticket uint64

const leaseBit = 1 << 47

// newTicket draws the random bits if request.ID is 0. They also depend on request.Name, since tenants may choose equal ids.
func newTicket(nodeID uint64, request Request) Ticket {
	ticket := Ticket(nodeID<<48 | (uint64(cmp.Or(request.ID, rand.Uint32()|1))<<16^computeStableHash(request.Name))%leaseBit)
	if request.HasLease {
		ticket |= leaseBit
	}
	return ticket
}

// NewLeaseTicket returns the ticket of a range lease without a turn.
func NewLeaseTicket(randomBits uint64) Ticket { return Ticket(leaseBit | randomBits%leaseBit) }

// HasLease reports whether t is also the id of a range lease.
func (t Ticket) HasLease() bool { return t&leaseBit != 0 }

// IsFromNode reports whether the table of nodeID may have issued t.
func (t Ticket) IsFromNode(nodeID uint64) bool { return uint16(t>>48) == uint16(nodeID) }

// HasName reports whether t is a turn on name. It errs once in 65,536 names, which costs a timeout.
func (t Ticket) HasName(name string) bool {
	return t != 0 && uint16(t) == uint16(computeStableHash(name))
}
