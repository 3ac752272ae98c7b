package gateway

import (
	"time"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/gateway/quota"
	"github.com/palisade-docs/quire/internal/ordering/certifier"
	"github.com/palisade-docs/quire/internal/ordering/lease"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// typicalKeyCount covers the keys of a folder transaction.
const typicalKeyCount = 16

// commitAttempt is the state of one Commit call.
type commitAttempt struct {
	id            string
	principalName string
	record        certifier.Record
	outcome       certifier.Outcome
	nextSnapshot  keyspace.Version
	// deadline is zero for a commit that is not small.
	deadline   time.Time
	changeTime changeTime
	moves      object.MoveEncoder
	// archive is the value of object.TagArchive, or nil.
	archive []byte
	// revert is nil unless the commit has planned one.
	revert *quirev1.RevertResult
	// turnTicket is the lease of the request, or 0. hasEndedTurn is set once the record has reached the table of folder leases.
	turnTicket   lease.ID
	hasEndedTurn bool
	lease        commitLease
	// group and guard are nil for most commits.
	guard *WriteGuard
	group *quirev1.WriteGroup
	// With dependsOnWrites, destinations holds the sorted visible keys to which the plan gives a value.
	dependsOnWrites bool
	destinations    []string
	// guardVersion and guardGroup are those of the record, unless its reads cover its writes.
	guardVersion keyspace.Version
	guardGroup   uint64
	// isContended reports that transactions queue for a folder or key that the commit writes.
	isContended bool

	quotas  quota.Reservation
	reads   readSet
	planner planner
}
