package slowlink

import (
	"container/list"
	"net"
	"sync"
	"time"

	"github.com/palisade-docs/quire/internal/rpc/connectionlimit"
)

// maxOvershootFactor is the multiple of Budget.CapacityBytes above which no write has a grace period.
const maxOvershootFactor = 4

// Budget bounds the memory of the responses that wait for their receivers. Above its capacity, it closes the
// connection that holds the most. Refusing new responses instead would let one receiver exclude the others.
type Budget struct {
	CapacityBytes int64
	// GracePeriod is the wait after which a write counts against its connection.
	GracePeriod time.Duration

	mutex     sync.Mutex
	usedBytes int64
	// writes has a *pendingWrite for each write in progress, oldest first.
	writes list.List
}

type pendingWrite struct {
	connection net.Conn
	byteCount  int64
	startTime  time.Time
}

// addWrite returns the argument of removeWrite.
func (b *Budget) addWrite(write *pendingWrite) *list.Element {
	b.mutex.Lock()
	element := b.writes.PushBack(write)
	var evicted net.Conn
	if b.usedBytes += write.byteCount; b.usedBytes > b.CapacityBytes {
		evicted = b.evictConnection()
	}
	b.mutex.Unlock()
	if evicted != nil {
		connectionlimit.CloseSocket(evicted)
	}
	return element
}

func (b *Budget) removeWrite(element *list.Element) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.removeElement(element)
}

// removeElement is idempotent.
func (b *Budget) removeElement(element *list.Element) {
	write := b.writes.Remove(element).(*pendingWrite)
	b.usedBytes -= write.byteCount
	write.byteCount = 0
}

// evictConnection removes the writes of the connection that it returns, which may be nil.
func (b *Budget) evictConnection() (largest net.Conn) {
	bytesByConnection, cutoff := map[net.Conn]int64{}, time.Now().Add(-b.GracePeriod)
	var stalledBytes int64
	for element := b.writes.Front(); element != nil; element = element.Next() {
		write := element.Value.(*pendingWrite)
		if write.startTime.After(cutoff) && b.usedBytes <= maxOvershootFactor*b.CapacityBytes {
			break
		}
		stalledBytes += write.byteCount
		if bytesByConnection[write.connection] += write.byteCount; bytesByConnection[write.connection] > bytesByConnection[largest] {
			largest = write.connection
		}
	}
	if stalledBytes <= b.CapacityBytes/2 {
		// The excess is a burst, for which no slow receiver is responsible.
		return nil
	}
	for next := b.writes.Front(); next != nil; {
		element := next
		if next = element.Next(); element.Value.(*pendingWrite).connection == largest {
			b.removeElement(element)
		}
	}
	return largest
}
