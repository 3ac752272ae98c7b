package certifier

import (
	"slices"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/rpc/api"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// An outcome page holds decisions of chosen ids for a backup. It is the format version, and for each
// decision the hash of the id, the digest of the writes and the Reason.
const (
	outcomePageFormat   = api.DecisionPageFormat
	pagedOutcomeBytes   = api.PagedDecisionBytes
	maxPageOutcomeCount = api.MaxPageDecisionCount
)

// ExportOutcomes returns a page of the decisions that request selects, which is nil if it would be empty.
func (m *Machine) ExportOutcomes(request *quirev1.ExportOutcomesRequest) (*quirev1.ExportOutcomesResponse, error) {
	var after [16]byte
	cursor, response := request.Cursor, &quirev1.ExportOutcomesResponse{After: request.After}
	if request.After != 0 {
		response.TokenRevision = m.GetWatermarks().TokenRevision
	}
	if len(cursor) != 0 && len(cursor) != len(after) {
		return nil, errcode.New(errcode.InvalidArgument, "cursor has %d bytes, expected 0 or %d", len(cursor), len(after))
	}
	copy(after[:], cursor)
	entries, err := m.outcomes.ListChosenSince(request.After, after, maxPageOutcomeCount)
	if err != nil {
		return nil, m.reportCorruption(err)
	}
	for _, entry := range entries {
		// An abort has the version of the commit before it.
		if entry.Version > request.Version || entry.Version == request.After && Reason(entry.Reason) == ReasonNone {
			continue
		}
		if clusterMap := m.GetMap(); Reason(entry.Reason) == ReasonNone && topology.IsCommitDiscarded(clusterMap, entry.Version) {
			entry.Reason, entry.WritesDigest = uint8(ReasonResolved), [8]byte{}
		} else if Reason(entry.Reason) == ReasonNone && topology.IsCommitUnconfirmed(clusterMap, entry.Version) {
			return nil, errcode.New(errcode.Unavailable, "no shard replica has applied commit %d since a forced recovery", entry.Version)
		}
		if response.Page == nil {
			response.Page = []byte{outcomePageFormat}
		}
		response.Page = append(append(append(response.Page, entry.Hash[:]...), entry.WritesDigest[:]...), entry.Reason)
		if request.After != 0 {
			response.Versions = append(response.Versions, entry.Version)
		}
	}
	if len(entries) == maxPageOutcomeCount {
		response.NextCursor = entries[len(entries)-1].Hash[:]
	}
	return response, nil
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
