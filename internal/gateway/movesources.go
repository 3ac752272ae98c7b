package gateway

import (
	"slices"

	"github.com/palisade-docs/quire/internal/base/object"
)

// encodeMoves adds written, which is sorted, to encoder. See object.TagMoves.
func encodeMoves(encoder *object.MoveEncoder, written []keyState) {
	putKeys := make([]string, 0, typicalKeyCount)
	for index := range written {
		if state := &written[index]; state.exists() && state.movedFrom == "" {
			putKeys = append(putKeys, state.key)
		}
	}
	var recreatedKeys []string
	for index := range written {
		if source := written[index].movedFrom; source != "" {
			if _, isPut := slices.BinarySearch(putKeys, source); isPut {
				recreatedKeys = append(recreatedKeys, source)
			}
		}
	}
	recreatedKeys = sortDistinct(recreatedKeys)
	for index := range written {
		if state := &written[index]; len(recreatedKeys) > 0 && recreatedKeys[0] == state.key {
			encoder.AddKey(state.key, state.key)
			recreatedKeys = recreatedKeys[1:]
		} else if state.exists() {
			encoder.AddKey(state.key, state.movedFrom)
		}
	}
}
