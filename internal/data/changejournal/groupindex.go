package changejournal

import (
	"cmp"
	"slices"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
)

// groupIndex finds the groups whose ranges contain a key, with at most one lookup for each distinct
// length of their prefixes. The zero value is empty.
type groupIndex struct {
	// byPrefix is keyed by getRangePrefix. Only ranges that a shard bound has cut share a prefix.
	byPrefix map[string][]*waiterGroup
	// lengths is in ascending order.
	lengths []prefixLength
}

type prefixLength struct{ byteCount, groupCount int }

func (x *groupIndex) findLength(byteCount int) (index int, isFound bool) {
	return slices.BinarySearchFunc(x.lengths, byteCount, func(length prefixLength, target int) int { return cmp.Compare(length.byteCount, target) })
}

func (x *groupIndex) getOrAddGroup(ranges keyspace.RangeSet) *waiterGroup {
	prefix := getRangePrefix(ranges.GetEnvelope())
	groups := x.byPrefix[prefix]
	for _, group := range groups {
		if slices.Equal(group.ranges, ranges) {
			return group
		}
	}
	if x.byPrefix == nil {
		x.byPrefix = map[string][]*waiterGroup{}
	}
	group := &waiterGroup{ranges: ranges, woken: make(chan struct{})}
	x.byPrefix[prefix] = append(groups, group)
	index, isFound := x.findLength(len(prefix))
	if !isFound {
		x.lengths = slices.Insert(x.lengths, index, prefixLength{byteCount: len(prefix)})
	}
	x.lengths[index].groupCount++
	return group
}

// removeGroup moves only the later groups of the same prefix, so a backward iteration may call it.
func (x *groupIndex) removeGroup(group *waiterGroup) {
	prefix := getRangePrefix(group.ranges.GetEnvelope())
	if groups := x.byPrefix[prefix]; len(groups) == 1 {
		delete(x.byPrefix, prefix)
	} else {
		x.byPrefix[prefix] = slices.DeleteFunc(groups, func(other *waiterGroup) bool { return other == group })
	}
	index, _ := x.findLength(len(prefix))
	if x.lengths[index].groupCount--; x.lengths[index].groupCount == 0 {
		x.lengths = slices.Delete(x.lengths, index, index+1)
	}
}

// visitMatches calls visit, which may remove it, for each group whose range has a key of the sorted mutations.
func (x *groupIndex) visitMatches(mutations []object.Mutation, visit func(*waiterGroup)) {
	for keyIndex := 0; keyIndex < len(mutations) && len(x.lengths) > 0; keyIndex++ {
		// The prefixes through sharedLength were looked up for an earlier key.
		key, sharedLength := mutations[keyIndex].Key, -1
		if keyIndex > 0 {
			sharedLength = keyspace.GetCommonPrefixLength(mutations[keyIndex-1].Key, key)
		}
		end, _ := x.findLength(len(key) + 1)
		for index := end - 1; index >= 0 && x.lengths[index].byteCount > sharedLength; index-- {
			for _, group := range slices.Backward(x.byPrefix[key[:x.lengths[index].byteCount]]) {
				if len(restrictMutations(mutations[keyIndex:], group.ranges)) > 0 {
					visit(group)
				}
			}
		}
	}
}
