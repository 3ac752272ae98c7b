package backup

import (
	"context"
	"errors"
	"slices"
	"strings"
)

// savedPack is a pack from an earlier run, possibly of another version.
type savedPack struct {
	name              digest
	firstKey, lastKey string
}

// savedPackCursor follows a listing through the packs of earlier runs. A new pack ends where a saved
// one begins, so a key range that has not changed gets the same table and keeps its file.
type savedPackCursor struct {
	// upcoming is sorted by firstKey. The listing has passed the first key of each pack in reached.
	upcoming, reached []savedPack
}

// loadSavedPacks skips the packs whose table is damaged.
func (s store) loadSavedPacks(ctx context.Context) (*savedPackCursor, error) {
	names, err := s.listPackFiles()
	if err != nil {
		return nil, err
	}
	cursor := &savedPackCursor{}
	readSavedPack := func(fileName string) (*savedPack, error) {
		name, isValid := parseFileName(fileName)
		if !isValid {
			return nil, nil
		}
		objects, err := s.readTable(name)
		if errors.Is(err, ErrDamaged) {
			return nil, nil
		} else if err != nil {
			return nil, err
		}
		return &savedPack{name, objects[0].Key, objects[len(objects)-1].Key}, nil
	}
	err = prefetchInOrder(ctx, names, tablePrefetchCount, readSavedPack, func(_ string, pack *savedPack) error {
		if pack != nil {
			cursor.upcoming = append(cursor.upcoming, *pack)
		}
		return nil
	})
	slices.SortFunc(cursor.upcoming, func(a, b savedPack) int { return strings.Compare(a.firstKey, b.firstKey) })
	return cursor, err
}

// hasBoundaryBefore reports whether a saved pack begins after the previous key and not after key.
func (c *savedPackCursor) hasBoundaryBefore(key string) bool {
	return len(c.upcoming) > 0 && c.upcoming[0].firstKey <= key
}

// isWithinPack reports whether a saved pack that the listing has reached extends to key.
func (c *savedPackCursor) isWithinPack(key string) bool {
	return !c.hasBoundaryBefore(key) && slices.ContainsFunc(c.reached, func(pack savedPack) bool { return pack.lastKey >= key })
}

// advanceTo must be called for each key, in ascending order.
func (c *savedPackCursor) advanceTo(key string) {
	for c.hasBoundaryBefore(key) {
		c.reached, c.upcoming = append(c.reached, c.upcoming[0]), c.upcoming[1:]
	}
}

// findOverlapping returns the packs that overlap the range from firstKey to the latest key.
func (c *savedPackCursor) findOverlapping(firstKey string) []savedPack {
	c.reached = slices.DeleteFunc(c.reached, func(pack savedPack) bool { return pack.lastKey < firstKey })
	return slices.Clone(c.reached)
}
