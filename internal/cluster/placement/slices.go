package placement

import (
	"slices"

	"github.com/palisade-docs/quire/internal/cluster/topology"
)

func countIf[T any](items []T, isCounted func(T) bool) (count int) {
	for _, item := range items {
		if isCounted(item) {
			count++
		}
	}
	return count
}

func isEvery[T any](items []T, isAccepted func(T) bool) bool {
	return !slices.ContainsFunc(items, func(item T) bool { return !isAccepted(item) })
}

// filterItems returns a new slice with the items that isKept accepts.
func filterItems[T any](items []T, isKept func(T) bool) (kept []T) {
	for _, item := range items {
		if isKept(item) {
			kept = append(kept, item)
		}
	}
	return kept
}

// subtractItems returns a new slice with the items that are not in excluded.
func subtractItems[T comparable](items []T, excluded ...T) []T {
	return filterItems(items, func(item T) bool { return !slices.Contains(excluded, item) })
}

func getSortedIDs(members []*member) (ids []topology.NodeID) {
	for _, m := range members {
		ids = append(ids, m.Id)
	}
	slices.Sort(ids)
	return ids
}

func convertBool(value bool) int {
	if value {
		return 1
	}
	return 0
}
