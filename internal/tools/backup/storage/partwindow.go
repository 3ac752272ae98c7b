package storage

import "golang.org/x/sync/semaphore"

const (
	// partBytes allows a file of 78 GiB in 10,000 parts.
	partBytes = 8 << 20
	// maxExtraPartCount bounds the memory of the parts that all files have in flight beyond one each.
	maxExtraPartCount = 12
)

// partWindow counts the parts that one file has in flight. The first needs no share, so no file waits for another.
type partWindow struct {
	shared    *semaphore.Weighted
	partCount int
}

// addPart reports whether another part may start.
func (w *partWindow) addPart() bool {
	if w.partCount > 0 && !w.shared.TryAcquire(1) {
		return false
	}
	w.partCount++
	return true
}

func (w *partWindow) removePart() {
	if w.partCount--; w.partCount > 0 {
		w.shared.Release(1)
	}
}
