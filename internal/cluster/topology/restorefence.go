package topology

import (
	"fmt"
	"slices"
	"strings"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
)

// maxRestoreFenceCount bounds the active fences of a map, and also its ended ones.
const maxRestoreFenceCount = 32

func isActiveFence(fence *topologypb.RestoreFence) bool { return fence.EndVersion == 0 }

func isEndedFence(fence *topologypb.RestoreFence) bool { return fence.EndVersion != 0 }

// ListActiveRestoreFences returns the fences of the unfinished restores.
func ListActiveRestoreFences(clusterMap *topologypb.ClusterMap) []*topologypb.RestoreFence {
	return slices.DeleteFunc(slices.Clone(clusterMap.RestoreFences), isEndedFence)
}

// DescribeRestoreFence explains an active fence to a client or an operator.
func DescribeRestoreFence(fence *topologypb.RestoreFence) string {
	keys, flags := "all keys", ""
	if fence.Prefix != "" {
		keys, flags = fmt.Sprintf("the keys under %q", fence.Prefix), " --into PREFIX"
	}
	return fmt.Sprintf("%s are unavailable until their restore ends; if it has stopped, run the same `quire restore` again, or `quire restore --abandon%s`", keys, flags)
}

// NewRestoreFenceError returns the refusal of a request under an active fence.
func NewRestoreFenceError(fence *topologypb.RestoreFence) error {
	refusal := errcode.New(errcode.Unavailable, "%s", DescribeRestoreFence(fence))
	refusal.IsLasting = true
	return refusal
}

func hasOverlap(fence *topologypb.RestoreFence, prefix string) bool {
	return strings.HasPrefix(prefix, fence.Prefix) || strings.HasPrefix(fence.Prefix, prefix)
}

// BeginRestoreFence returns a map in which added is active. That is current if it already was. Unless snapshot is 0,
// it fails if an overlapping fence has ended above snapshot, since the caller may then have missed the end of its own restore.
func BeginRestoreFence(current *topologypb.ClusterMap, added *topologypb.RestoreFence, snapshot keyspace.Version) (*topologypb.ClusterMap, error) {
	active := ListActiveRestoreFences(current)
	for _, fence := range active {
		if fence.Prefix == added.Prefix && fence.Source == added.Source {
			return current, nil
		} else if hasOverlap(fence, added.Prefix) {
			return nil, errcode.New(errcode.AlreadyExists, "another restore overlaps prefix %q: %s", added.Prefix, DescribeRestoreFence(fence))
		}
	}
	for _, fence := range current.RestoreFences {
		if snapshot != 0 && fence.EndVersion > snapshot && hasOverlap(fence, added.Prefix) {
			return nil, errcode.New(errcode.PreconditionFailed, "a restore of prefix %q has ended at version %d, after snapshot %d of this request", fence.Prefix, fence.EndVersion, snapshot)
		}
	}
	if len(active) >= maxRestoreFenceCount {
		return nil, errcode.New(errcode.TooLarge, "%d restores are unfinished, which is the limit", len(active))
	}
	return replaceRestoreFence(current, added), nil
}

// EndRestoreFence returns a map in which the fence has ended at version, or current if it is not active, or has begun
// above snapshot. An empty source and snapshot 0 match any fence.
func EndRestoreFence(current *topologypb.ClusterMap, prefix, source string, snapshot, version keyspace.Version) *topologypb.ClusterMap {
	for _, fence := range ListActiveRestoreFences(current) {
		if fence.Prefix == prefix && (source == "" || fence.Source == source) && (snapshot == 0 || fence.StartVersion <= snapshot) {
			return replaceRestoreFence(current, &topologypb.RestoreFence{Prefix: prefix, StartVersion: fence.StartVersion, EndVersion: version})
		}
	}
	return current
}

// replaceRestoreFence returns the next map, in which added replaces the active fence of its prefix.
func replaceRestoreFence(current *topologypb.ClusterMap, added *topologypb.RestoreFence) *topologypb.ClusterMap {
	next := current.CloneVT()
	next.Epoch++
	next.RestoreFenceEpoch = next.Epoch
	next.RestoreFences = append(slices.DeleteFunc(next.RestoreFences, func(fence *topologypb.RestoreFence) bool {
		return isActiveFence(fence) && fence.Prefix == added.Prefix
	}), added)
	if endedCount := len(next.RestoreFences) - len(ListActiveRestoreFences(next)); endedCount > maxRestoreFenceCount {
		retained := findLastEndedWholeFence(next)
		index := slices.IndexFunc(next.RestoreFences, func(fence *topologypb.RestoreFence) bool { return isEndedFence(fence) && fence != retained })
		next.RestoreFences = slices.Delete(next.RestoreFences, index, index+1)
	}
	return next
}

// MoveWholeFenceToLastGap modifies clusterMap, so that its active fence of all keys starts with the history of the last gap.
// That gap has the versions of the restored history, which must be readable once the fence has ended.
func MoveWholeFenceToLastGap(clusterMap *topologypb.ClusterMap) {
	for _, fence := range ListActiveRestoreFences(clusterMap) {
		if fence.Prefix == "" {
			fence.StartVersion = GetLastGapEnd(clusterMap)
		}
	}
}

// findLastEndedWholeFence returns nil if no fence of all keys has ended. The map never drops the result.
func findLastEndedWholeFence(clusterMap *topologypb.ClusterMap) *topologypb.RestoreFence {
	for _, fence := range slices.Backward(clusterMap.RestoreFences) {
		if fence.Prefix == "" && isEndedFence(fence) {
			return fence
		}
	}
	return nil
}

// IsWholeRestoreOwner reports whether principalName has begun the latest history, and no fence of all keys has ended in it.
func IsWholeRestoreOwner(clusterMap *topologypb.ClusterMap, principalName string) bool {
	for _, gap := range slices.Backward(clusterMap.VersionGaps) {
		if gap.DropsOutcomes {
			return clusterMap.GetOutcomeImport().GetPrincipalName() == principalName && findLastEndedWholeFence(clusterMap).GetEndVersion() < gap.End
		}
	}
	return false
}

// GetFenceHorizon returns the version from which clusterMap has every fence. A fence below it may have been dropped, or
// belong to a restored history.
func GetFenceHorizon(clusterMap *topologypb.ClusterMap) keyspace.Version {
	horizon := GetLastGapEnd(clusterMap)
	if len(clusterMap.RestoreFences) >= maxRestoreFenceCount {
		// The first ended fence may be that of findLastEndedWholeFence.
		if ended := slices.DeleteFunc(slices.Clone(clusterMap.RestoreFences), isActiveFence); len(ended) >= maxRestoreFenceCount {
			horizon = max(horizon, ended[1].EndVersion)
		}
	}
	return horizon
}
