package extraction

import (
	"fmt"
	"runtime"
	"strings"
	"testing"
)

func measureLiveHeapBytes() int {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return int(statistics.HeapAlloc)
}

// heapSampler records the live heap during the largest write.
type heapSampler struct{ writeBytes, heapBytes int }

func (s *heapSampler) Write(text []byte) (int, error) {
	if len(text) > s.writeBytes {
		s.writeBytes, s.heapBytes = len(text), measureLiveHeapBytes()
	}
	return len(text), nil
}

func TestMailMemoryIsIndependentOfNestingDepth(t *testing.T) {
	part := "\n" + strings.Repeat("some words\n", 200_000)
	for depth := range 7 {
		part = fmt.Sprintf("From: a\nContent-Type: multipart/mixed; boundary=b%[1]d\n\n--b%[1]d\nContent-Type: message/rfc822\n\n%[2]s--b%[1]d--\n", depth, part)
	}
	body := []byte(strings.ReplaceAll(part, "\n", "\r\n"))
	var sampler heapSampler
	initialBytes := measureLiveHeapBytes()
	err := WriteText(t.Context(), &sampler, body, PlainVariant)
	if addedBytes := sampler.heapBytes - initialBytes; err != nil || sampler.writeBytes == 0 || addedBytes > 6*len(body) {
		t.Errorf("a mail of %d bytes added %d live bytes with error %v, expected at most 6 times its size", len(body), addedBytes, err)
	}
}
