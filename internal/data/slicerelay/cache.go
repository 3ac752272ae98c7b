package slicerelay

import "time"

const (
	// A reader that lags by more than these fetches from the holders.
	maxCacheBytes = 32 << 20
	maxCacheAge   = 10 * time.Second
	// cacheEntryBytes is charged for each entry besides its encoding.
	cacheEntryBytes = 64
)

// cache holds the entries of the latest messages. It is a state machine without I/O or clock.
type cache struct {
	maxBytes  int
	contents  map[bundleID][]byte
	messages  []cachedMessage
	byteCount int
}

type cachedMessage struct {
	entries     []byte
	roundTrip   time.Duration
	arrivalTime time.Time
}

func (c *cache) addMessage(message cachedMessage) {
	if c.contents == nil {
		c.contents = map[bundleID][]byte{}
	}
	c.messages, c.byteCount = append(c.messages, message), c.byteCount+len(message.entries)
	for added := range decodeEntries(message.entries) {
		c.contents[added.id], c.byteCount = added.content, c.byteCount+cacheEntryBytes
	}
	c.evictMessages(message.arrivalTime)
}

func (c *cache) evictMessages(now time.Time) {
	for len(c.messages) > 0 && (c.byteCount > c.maxBytes || now.Sub(c.messages[0].arrivalTime) >= maxCacheAge) {
		for evicted := range decodeEntries(c.messages[0].entries) {
			delete(c.contents, evicted.id)
			c.byteCount -= cacheEntryBytes
		}
		c.byteCount -= len(c.messages[0].entries)
		c.messages[0], c.messages = cachedMessage{}, c.messages[1:]
	}
}

// getArrivalTimeout returns how long to wait for a missing entry: as long as a fetch would take, while relays are in use.
func (c *cache) getArrivalTimeout(now time.Time) time.Duration {
	if last := len(c.messages) - 1; last >= 0 && now.Sub(c.messages[last].arrivalTime) < time.Second {
		return c.messages[last].roundTrip
	}
	return 0
}
