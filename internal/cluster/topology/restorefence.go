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

// BeginRestoreFence returns a map in which the fence is active. That is current if it already was.
func BeginRestoreFence(current *topologypb.ClusterMap, prefix, source string, version keyspace.Version) (*topologypb.ClusterMap, error) {
	active := ListActiveRestoreFences(current)
	for _, fence := range active {
		if fence.Prefix == prefix && fence.Source == source {
			return current, nil
		} else if strings.HasPrefix(prefix, fence.Prefix) || strings.HasPrefix(fence.Prefix, prefix) {
			return nil, errcode.New(errcode.AlreadyExists, "another restore overlaps prefix %q: %s", prefix, DescribeRestoreFence(fence))
		}
	}
	if len(active) >= maxRestoreFenceCount {
		return nil, errcode.New(errcode.TooLarge, "%d restores are unfinished, which is the limit", len(active))
	}
	return replaceRestoreFence(current, &topologypb.RestoreFence{Prefix: prefix, Source: source, StartVersion: version}), nil
}

// EndRestoreFence returns a map in which the fence has ended at version, or current if it is not active.
// An empty source matches any.
func EndRestoreFence(current *topologypb.ClusterMap, prefix, source string, version keyspace.Version) *topologypb.ClusterMap {
	for _, fence := range ListActiveRestoreFences(current) {
		if fence.Prefix == prefix && (source == "" || fence.Source == source) {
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
		index := slices.IndexFunc(next.RestoreFences, isEndedFence)
		next.RestoreFences = slices.Delete(next.RestoreFences, index, index+1)
	}
	return next
}
