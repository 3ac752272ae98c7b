package paging

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	testPageBytes  = 4000
	testLimitBytes = 64 * testPageBytes
)

type fixture struct {
	*Cache
	isDiskFull atomic.Bool
	lossCount  atomic.Int64
}

func newFixture() *fixture {
	f := &fixture{}
	f.Cache = NewCache(Config{FS: vfs.NewMem(), Path: "pages", LimitBytes: testLimitBytes, OnLoss: func(error) { f.lossCount.Add(1) }, CheckSpace: func(int64) error {
		if f.isDiskFull.Load() {
			return syscall.ENOSPC
		}
		return nil
	}})
	return f
}

func generateContent(index int) []byte {
	return bytes.Repeat(binary.LittleEndian.AppendUint32([]byte("word"), uint32(index)), testPageBytes/8)
}

func (f *fixture) addPages(pageCount int) (pages []*Page) {
	for index := range pageCount {
		pages = append(pages, f.NewPage(generateContent(index)))
	}
	return pages
}

func (f *fixture) readFile(t *testing.T) []byte {
	file, err := f.config.FS.Open(f.config.Path)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	content, err := io.ReadAll(file)
	if err != nil {
		t.Fatal(err)
	}
	return content
}

func TestPagesStayWithinTheLimitAndKeepTheirContent(t *testing.T) {
	f := newFixture()
	pages := f.addPages(200)
	for index, page := range pages {
		if !bytes.Equal(page.Load(), generateContent(index)) {
			t.Fatalf("page %d has changed", index)
		}
		if statistics := f.GetStatistics(); statistics.ResidentBytes+statistics.OverheadBytes > testLimitBytes {
			t.Fatalf("the statistics are %+v, expected at most %d bytes", statistics, testLimitBytes)
		}
	}
	if bytes.Contains(f.readFile(t), []byte("word")) {
		t.Error("the file has plaintext")
	}
}

func TestConcurrentModificationsSurviveEvictions(t *testing.T) {
	const workerCount, changeCount = 4, 1500
	f := newFixture()
	pages := f.addPages(100)
	var workers sync.WaitGroup
	for worker := range workerCount {
		workers.Go(func() {
			expected := bytes.Repeat([]byte{"word"[worker]}, len(pages))
			for range changeCount {
				index := rand.IntN(len(pages))
				if actual := pages[index].Load()[worker]; actual != expected[index] {
					t.Errorf("byte %d of page %d is %d, expected %d", worker, index, actual, expected[index])
					return
				}
				expected[index]++
				pages[index].Modify(func(data []byte) { data[worker]++ })
			}
		})
	}
	workers.Wait()
}

func TestDeadPagesFreeTheFile(t *testing.T) {
	f := newFixture()
	f.addPages(200)
	for attempt := 0; f.GetStatistics().TotalBytes > 0; attempt++ {
		if runtime.GC(); attempt == 10_000 {
			t.Fatalf("the statistics are %+v, expected no page", f.GetStatistics())
		}
	}
	if err := f.Reclaim(); err != nil {
		t.Fatal(err)
	}
	if _, err := f.config.FS.Stat(f.config.Path); err == nil {
		t.Error("the file exists without a page")
	}
	if pages := f.addPages(200); !bytes.Equal(pages[0].Load(), generateContent(0)) {
		t.Error("a page of the second file has changed")
	}
}

func TestFullDiskKeepsPagesInMemoryUntilReclaimSucceeds(t *testing.T) {
	f := newFixture()
	f.isDiskFull.Store(true)
	pages := f.addPages(100)
	if err := f.Reclaim(); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("Reclaim returned %v, expected ENOSPC", err)
	}
	f.isDiskFull.Store(false)
	if err := f.Reclaim(); err != nil || f.GetStatistics().ResidentBytes > testLimitBytes {
		t.Fatalf("Reclaim returned %v with the statistics %+v", err, f.GetStatistics())
	}
	for index, page := range pages {
		if !bytes.Equal(page.Load(), generateContent(index)) {
			t.Fatalf("page %d has changed", index)
		}
	}
}

// The old file has an intact earlier state of each page, as after lost writes.
func TestStalePageIsLostForGood(t *testing.T) {
	f := newFixture()
	pages := f.addPages(200)
	oldContent := f.readFile(t)
	for _, page := range pages {
		page.Modify(func(data []byte) { data[0]++ })
	}
	newContent, evicted := f.readFile(t), pages[0]
	for index := 1; evicted.Peek() != nil; index++ {
		evicted = pages[index]
	}
	for _, content := range [][]byte{oldContent, newContent} {
		if _, err := (*f.file.handle.Load()).WriteAt(append(content, make([]byte, len(newContent)-len(content))...), 0); err != nil {
			t.Fatal(err)
		}
		func() {
			defer func() {
				if _, isLoss := recover().(LossError); !isLoss || f.lossCount.Load() != 1 {
					t.Errorf("Load panicked with a LossError: %t, and OnLoss had %d calls; expected true and 1", isLoss, f.lossCount.Load())
				}
			}()
			evicted.Load()
		}()
	}
}
