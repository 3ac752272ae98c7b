package backup

import (
	"context"
	"encoding/binary"
	"fmt"
	"sync"
)

// maxSpoolMemoryBytes lets a small or slow listing do without a scratch database.
const maxSpoolMemoryBytes = 32 << 20

// spool is an unbounded queue with one consumer. The items beyond maxMemoryBytes are in a scratch database.
type spool struct {
	maxMemoryBytes int
	// changed has capacity 1, and is signaled after each change by a producer.
	changed chan struct{}

	mutex sync.Mutex
	// items has nil for each item in db, whose key is the item's number.
	items       [][]byte
	firstNumber uint64
	memoryBytes int
	isClosed    bool
	db          *scratch
}

func newSpool(maxMemoryBytes int) *spool {
	return &spool{maxMemoryBytes: maxMemoryBytes, changed: make(chan struct{}, 1)}
}

func formatSpoolName(number uint64) (name digest) {
	binary.BigEndian.PutUint64(name[:], number)
	return name
}

func (s *spool) signalChange() {
	select {
	case s.changed <- struct{}{}:
	default:
	}
}

// addItem takes an item that is not empty.
func (s *spool) addItem(item []byte) (err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.memoryBytes+len(item) > s.maxMemoryBytes {
		if s.db == nil {
			s.db, err = openScratch(nil)
		}
		if err == nil {
			item, err = nil, s.db.setValue(scratchSpooledJob, formatSpoolName(s.firstNumber+uint64(len(s.items))), item)
		}
		if err != nil {
			return err
		}
	}
	s.items, s.memoryBytes = append(s.items, item), s.memoryBytes+len(item)
	s.signalChange()
	return nil
}

// endInput follows the last addItem, and only if every item was added.
func (s *spool) endInput() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isClosed = true
	s.signalChange()
}

// visitItems returns nil only after endInput and the last item.
func (s *spool) visitItems(ctx context.Context, visit func(item []byte) error) error {
	for ctx.Err() == nil {
		item, isEnd, err := s.takeItem()
		if item != nil {
			err = visit(item)
		}
		if err != nil || isEnd {
			return err
		} else if item == nil {
			select {
			case <-s.changed:
			case <-ctx.Done():
			}
		}
	}
	return ctx.Err()
}

func (s *spool) takeItem() (item []byte, isEnd bool, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.items) == 0 {
		return nil, s.isClosed, nil
	}
	item, number := s.items[0], s.firstNumber
	s.items[0], s.items, s.firstNumber, s.memoryBytes = nil, s.items[1:], number+1, s.memoryBytes-len(item)
	if item != nil {
		return item, false, nil
	}
	item, isFound, err := s.db.getValue(scratchSpooledJob, formatSpoolName(number))
	if err != nil {
		return nil, false, err
	} else if !isFound {
		return nil, false, fmt.Errorf("%s lacks the spooled item %d", s.db.directory, number)
	}
	return item, false, nil
}
