package api

import (
	"slices"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// A replica answers at the version that it has applied while a gateway takes a fresh snapshot. The answer is
// fresh if nothing that it covers was written between the two. See journal/parallel-snapshots.md.

// MaxResolvedKeyCount bounds ResolveVersionsRequest.keys.
const MaxResolvedKeyCount = 16384

// ListReadFolders returns folders whose subtrees cover the gets and listings of request.
func ListReadFolders(request *quirev1.ReadRequest) []string {
	folders := make([]string, 0, len(request.Lists)+len(request.Gets))
	for _, list := range request.Lists {
		folders = append(folders, keyspace.GetFolder(list.GetPrefix()))
	}
	for _, get := range request.Gets {
		folders = append(folders, keyspace.GetFolder(get.GetKey()))
	}
	return slices.Compact(folders)
}

// GetFirstKey returns the prefix of the first listing of request, or else the key of its first get, or "".
func GetFirstKey(request *quirev1.ReadRequest) string {
	switch {
	case len(request.Lists) > 0:
		return request.Lists[0].GetPrefix()
	case len(request.Gets) > 0:
		return request.Gets[0].GetKey()
	default:
		return ""
	}
}

// Freshness states that the folders of a read did not change from EquivalentVersion through Snapshot, which is fresh.
type Freshness struct{ Snapshot, EquivalentVersion keyspace.Version }

// ConfirmResponse reports whether response has the results of a fresh snapshot, and then sets that snapshot.
func (f Freshness) ConfirmResponse(response *quirev1.ReadResponse) bool {
	if f.Snapshot == 0 || response.Snapshot < f.EquivalentVersion {
		return false
	}
	response.Snapshot, response.MayBeStale = max(response.Snapshot, f.Snapshot), false
	return true
}
