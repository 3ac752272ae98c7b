package certifier

import (
	"slices"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/cluster/topology"
)

// An outcome page holds decisions of chosen ids for a backup. It is the format version, and for each
// decision the hash of the id, the digest of the writes and the Reason.
const (
	outcomePageFormat   = 1
	pagedOutcomeBytes   = 16 + 8 + 1
	maxPageOutcomeCount = 8192
)

// ExportOutcomes returns a page of the decisions through version, or nil if it would be empty. cursor is
// empty or the result of the previous call, and nextCursor is nil after the last page.
func (m *Machine) ExportOutcomes(version keyspace.Version, cursor []byte) (page, nextCursor []byte, err error) {
	var after [16]byte
	if len(cursor) != 0 && len(cursor) != len(after) {
		return nil, nil, errcode.New(errcode.InvalidArgument, "cursor has %d bytes, expected 0 or %d", len(cursor), len(after))
	}
	copy(after[:], cursor)
	entries, err := m.outcomes.ListChosen(after, maxPageOutcomeCount)
	if err != nil {
		return nil, nil, m.reportCorruption(err)
	}
	for _, entry := range entries {
		if entry.Version > version {
			continue
		}
		if clusterMap := m.GetMap(); Reason(entry.Reason) == ReasonNone && topology.IsCommitDiscarded(clusterMap, entry.Version) {
			entry.Reason, entry.WritesDigest = uint8(ReasonResolved), [8]byte{}
		} else if Reason(entry.Reason) == ReasonNone && topology.IsCommitUnconfirmed(clusterMap, entry.Version) {
			return nil, nil, errcode.New(errcode.Unavailable, "no shard replica has applied commit %d since a forced recovery", entry.Version)
		}
		if page == nil {
			page = []byte{outcomePageFormat}
		}
		page = append(append(append(page, entry.Hash[:]...), entry.WritesDigest[:]...), entry.Reason)
	}
	if len(entries) == maxPageOutcomeCount {
		nextCursor = entries[len(entries)-1].Hash[:]
	}
	return page, nextCursor, nil
}

// ExpiredImportSnapshot is the snapshot of an imported resolution that stores StatusExpired. Every other import has a later one.
const ExpiredImportSnapshot = keyspace.InitialVersion

// DecodeOutcomePage returns, for each decision of page, a record without keys or snapshot that repeats it:
// an empty commit, or a resolution for an abort. That of an expired id has ExpiredImportSnapshot.
func DecodeOutcomePage(page []byte) ([]Record, error) {
	outcomeCount := len(page) / pagedOutcomeBytes
	if len(page)%pagedOutcomeBytes != 1 || outcomeCount > maxPageOutcomeCount || page[0] != outcomePageFormat {
		return nil, errcode.New(errcode.InvalidArgument, "page has %d bytes, and is not an outcome page of format version %d", len(page), outcomePageFormat)
	}
	records := make([]Record, 0, outcomeCount)
	for encoded := range slices.Chunk(page[1:], pagedOutcomeBytes) {
		records = append(records, Record{
			ID: TransactionID{Hash: [16]byte(encoded)}, WritesDigest: [8]byte(encoded[16:]), IsResolve: Reason(encoded[24]) != ReasonNone, IsImported: true,
		})
		if Reason(encoded[24]) == reasonExpired {
			records[len(records)-1].Snapshot = ExpiredImportSnapshot
		}
	}
	return records, nil
}
