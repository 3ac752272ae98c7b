package api

import (
	"slices"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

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
