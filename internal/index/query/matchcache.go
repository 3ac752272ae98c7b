package query

import (
	"sync"
	"weak"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/index/bindings"
	"github.com/palisade-docs/quire/internal/index/generation"
)

const matchCacheSlotCount = 64

// matchKey determines a textMatches.
type matchKey struct {
	set      weak.Pointer[bindings.Set]
	keyRange keyspace.Range
	version  uint64
	text     string
}

func newMatchKey(g *generation.Generation, e *evaluation) matchKey {
	return matchKey{set: weak.Make(g.Bindings), keyRange: topology.DecodeRange(e.request.Range), version: e.response.Version, text: e.request.Text}
}

// matchCache passes the matches from the statistics step of a search over several partitions to its
// hits step. It needs no memory bound, since a garbage collection empties it. The zero value is empty.
type matchCache struct {
	mutex     sync.Mutex
	keys      [matchCacheSlotCount]matchKey
	values    [matchCacheSlotCount]weak.Pointer[textMatches]
	nextIndex int
}

// putMatches replaces the oldest entry.
func (c *matchCache) putMatches(key matchKey, matches *textMatches) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.keys[c.nextIndex], c.values[c.nextIndex] = key, weak.Make(matches)
	c.nextIndex = (c.nextIndex + 1) % matchCacheSlotCount
}

// getMatches returns nil if key is absent.
func (c *matchCache) getMatches(key matchKey) *textMatches {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for index := range c.keys {
		if c.keys[index] == key {
			if matches := c.values[index].Value(); matches != nil {
				return matches
			}
		}
	}
	return nil
}
