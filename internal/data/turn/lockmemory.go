package turn

import (
	"strings"

	"github.com/palisade-docs/quire/internal/rpc/admission"
)

const (
	// maxLockTableBytes bounds the locks and barriers of all principals. Every node holds all of them, so it is the same on each.
	maxLockTableBytes = 32 << 20
	// These estimate a lock or barrier, a prefix without its text, and the membership of a lock in a barrier.
	lockEntryBytes      = 1 << 10
	prefixOverheadBytes = 32
	membershipBytes     = 32
)

// reserveMemory charges a lock or barrier to the share of principal. It copies prefixes, which could
// otherwise retain the rest of a large request. It requires t.mutex.
func (t *LockTable) reserveMemory(principal string, prefixes []string, membershipCount int) (copies []string, reservation admission.Ticket, err error) {
	byteCount := lockEntryBytes + membershipCount*membershipBytes
	for _, prefix := range prefixes {
		byteCount += prefixOverheadBytes + len(prefix)
	}
	if reservation, err = t.memory.TryAdmit(admission.NewClassFlow(principal, ""), int64(byteCount)); err != nil {
		return nil, reservation, err
	}
	copies = make([]string, len(prefixes))
	for index, prefix := range prefixes {
		copies[index] = strings.Clone(prefix)
	}
	return copies, reservation, nil
}
