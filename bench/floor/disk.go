//go:build linux

package main

import (
	"crypto/rand"
	"log"
	"os"
	"path/filepath"
	"sync"
	"syscall"
)

const syncFileSize = 64 << 20

// syncRequest is a number of bytes to persist and the callback to run after their fdatasync.
type syncRequest struct {
	size     int
	callback func()
}

// disk overwrites a pre-zeroed file circularly, with group commit.
type disk struct {
	file     *os.File
	mutex    sync.Mutex
	requests []syncRequest
	wakeup   chan struct{}
}

func openDisk(path string) (*disk, error) {
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return nil, err
	}
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	zeros := make([]byte, 16<<10) // Small writes keep the page cache's folios small.
	for offset := 0; offset < syncFileSize; offset += len(zeros) {
		if _, err := file.Write(zeros); err != nil {
			return nil, err
		}
	}
	d := &disk{file: file, wakeup: make(chan struct{}, 1)}
	go d.runGroupCommit()
	return d, file.Sync()
}

func (d *disk) requestSync(size int, callback func()) {
	d.mutex.Lock()
	d.requests = append(d.requests, syncRequest{size, callback})
	d.mutex.Unlock()
	select {
	case d.wakeup <- struct{}{}:
	default:
	}
}

func (d *disk) runGroupCommit() {
	payload := make([]byte, 1<<20)
	rand.Read(payload) // A block device may skip writes of zeros.
	var group []syncRequest
	offset := 0
	for range d.wakeup {
		d.mutex.Lock()
		group, d.requests = d.requests, group[:0]
		d.mutex.Unlock()
		if len(group) == 0 {
			continue
		}
		remainingSize := 0
		for _, request := range group {
			remainingSize += request.size
		}
		for remainingSize > 0 {
			size, err := d.file.WriteAt(payload[:min(remainingSize, len(payload), syncFileSize-offset)], int64(offset))
			if err != nil {
				log.Fatal(err)
			}
			remainingSize, offset = remainingSize-size, (offset+size)%syncFileSize
		}
		if err := syscall.Fdatasync(int(d.file.Fd())); err != nil {
			log.Fatalf("fdatasync %s: %v", d.file.Name(), err)
		}
		for _, request := range group {
			request.callback()
		}
	}
}
