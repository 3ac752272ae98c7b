package builder

import (
	"slices"
	"sync"
	"time"

	"github.com/palisade-docs/quire/internal/index/segment"
)

const maxWriterIdleTime = 2 * time.Second

type idleWriter struct {
	writer     *segment.Writer
	releasedAt time.Time
}

// writerCache keeps the buffers of tokenizers between rounds. A sync.Pool rarely returns them: it is
// per processor, and two collections can pass between rounds. The zero value is empty.
type writerCache struct {
	mutex sync.Mutex
	idle  []idleWriter
}

// acquireWriter returns the most recently released writer, or a new one.
func (c *writerCache) acquireWriter() *segment.Writer {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	last := len(c.idle) - 1
	if last < 0 {
		return segment.NewWriter()
	}
	writer := c.idle[last].writer
	c.idle = slices.Delete(c.idle, last, last+1)
	return writer
}

func (c *writerCache) releaseWriter(writer *segment.Writer) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.idle = append(c.idle, idleWriter{writer: writer, releasedAt: time.Now()})
}

// dropWriters frees the writers that have been unused for at least minIdleTime.
func (c *writerCache) dropWriters(minIdleTime time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.idle = slices.DeleteFunc(c.idle, func(entry idleWriter) bool { return time.Since(entry.releasedAt) >= minIdleTime })
}
