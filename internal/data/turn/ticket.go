package turn

import (
	"cmp"
	"math/rand/v2"

	"github.com/palisade-docs/quire/internal/base/keyspace"
)

// Ticket identifies a turn, and is 0 for none. From its highest bits down it holds 16 bits of the
// home's node id, 32 random bits, and 16 bits of the hash of the turn's name.
type Ticket uint64

// newTicket draws the random bits if id is 0.
func newTicket(nodeID uint64, name string, id uint32) Ticket {
	return Ticket(nodeID<<48 | uint64(cmp.Or(id, rand.Uint32()|1))<<16 | uint64(uint16(computeStableHash(name))))
}

// NewLockTicket returns the ticket of a prefix lock whose holder has no turn in a Table.
func NewLockTicket(nodeID uint64) Ticket { return newTicket(nodeID, keyspace.MaxBound, 0) }

// IsFromNode reports whether the table of nodeID may have issued t.
func (t Ticket) IsFromNode(nodeID uint64) bool { return uint16(t>>48) == uint16(nodeID) }

// HasName reports whether t is a turn on name. It errs once in 65,536 names, which costs a timeout.
func (t Ticket) HasName(name string) bool {
	return t != 0 && uint16(t) == uint16(computeStableHash(name))
}
