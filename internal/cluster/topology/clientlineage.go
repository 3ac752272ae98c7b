package topology

import (
	"encoding/base64"
	"hash/crc64"
	"slices"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
)

// maxClientLineageBytes is above the encoded size of maxRestartMarkCount marks and of all possible version gaps.
const maxClientLineageBytes = 16 << 10

// EncodeClientLineage returns the text by which a client shows that it has seen clusterMap.
func EncodeClientLineage(clusterMap *topologypb.ClusterMap) string {
	lineage := &topologypb.ClientLineage{Map: GetLineage(clusterMap), VoterDigest: computeVoterDigest(clusterMap)}
	for _, gap := range clusterMap.VersionGaps {
		lineage.GapIds = append(lineage.GapIds, gap.Id)
	}
	encoded, _ := lineage.MarshalVT() // Encoding cannot fail.
	return base64.RawURLEncoding.EncodeToString(encoded)
}

// DecodeClientLineage parses a result of EncodeClientLineage. The empty text yields a lineage that every map accepts.
func DecodeClientLineage(text string) (*topologypb.ClientLineage, error) {
	if len(text) > maxClientLineageBytes {
		return nil, errcode.New(errcode.InvalidArgument, "lineage has %d bytes, and the limit is %d", len(text), maxClientLineageBytes)
	}
	lineage := &topologypb.ClientLineage{}
	encoded, err := base64.RawURLEncoding.DecodeString(text)
	if err != nil || lineage.UnmarshalVT(encoded) != nil || len(lineage.Map.GetRestartMarks()) > maxRestartMarkCount {
		return nil, errcode.New(errcode.InvalidArgument, "lineage %.40q is not a value that GetEndpoints has returned", text)
	}
	lineage.Map = GetLineage(lineage.Map)
	return lineage, nil
}

// MayServeLineage reports whether a node with clusterMap may serve a client that has seen the lineage seen.
//
// A node serves no client of another cluster. Two histories of one cluster can both have leaders only if their voters differ.
// The node then refuses if its map precedes the client's, or descends from an old disk image, unless the operator has since
// forced its history by a recovery. A node that merely lags serves again once it has the client's voters.
func MayServeLineage(clusterMap *topologypb.ClusterMap, seen *topologypb.ClientLineage) bool {
	if seen.Map.ClusterId != clusterMap.ClusterId {
		return !IsForeignLineage(clusterMap, seen)
	}
	// Each history adds the initial gap, whose id is 0, by itself.
	isUnseenGap := func(gap *topologypb.VersionGap) bool { return gap.Id != 0 && !slices.Contains(seen.GapIds, gap.Id) }
	if seen.VoterDigest == computeVoterDigest(clusterMap) || slices.ContainsFunc(clusterMap.VersionGaps, isUnseenGap) {
		return true
	}
	lacksGap := slices.ContainsFunc(seen.GapIds, func(id uint64) bool { return !HasVersionGap(clusterMap, id) })
	order := CompareLineages(clusterMap, seen.Map)
	return !lacksGap && (order > 0 || order == 0 && clusterMap.Epoch > seen.Map.Epoch)
}

// IsForeignLineage reports whether seen is of another cluster than clusterMap. The empty lineage is of none.
func IsForeignLineage(clusterMap *topologypb.ClusterMap, seen *topologypb.ClientLineage) bool {
	return seen.Map.ClusterId != "" && seen.Map.ClusterId != clusterMap.ClusterId
}

// computeVoterDigest uses disk ids, because two histories may assign the same node ids.
func computeVoterDigest(clusterMap *topologypb.ClusterMap) (digest uint64) {
	for _, node := range clusterMap.Nodes {
		if node.IsVoter {
			digest = crc64.Update(digest, crc64.MakeTable(crc64.ECMA), []byte(node.DiskId))
		}
	}
	return digest
}
