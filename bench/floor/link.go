//go:build linux

package main

import (
	"bufio"
	"bytes"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

const maxQueueSize = 16 << 20

var droppedFrameCount atomic.Int64

type frameHandler func(source *link, f frame)

// link is a connection with a bounded send queue and one writer goroutine.
// Replies use the request's connection, so that they carry its TCP acknowledgement.
// The net package enables TCP_NODELAY by default.
type link struct {
	handle frameHandler
	mutex  sync.Mutex
	queue  []byte
	wakeup chan struct{}
}

func newLink(handle frameHandler) *link {
	return &link{handle: handle, wakeup: make(chan struct{}, 1)}
}

// sendFrame never blocks on the peer: it drops f if the queue has reached maxQueueSize.
func (l *link) sendFrame(f frame) {
	l.mutex.Lock()
	queueSize := len(l.queue)
	if queueSize < maxQueueSize {
		l.queue = appendFrame(l.queue, f)
	} else {
		droppedFrameCount.Add(1)
	}
	l.mutex.Unlock()
	if queueSize == 0 {
		select {
		case l.wakeup <- struct{}{}:
		default:
		}
	}
}

// writeFrames passes the whole queue to one call of write, repeatedly, until done is closed.
func (l *link) writeFrames(done <-chan struct{}, write func([]byte)) {
	var buffer []byte
	for {
		select {
		case <-done:
			return
		case <-l.wakeup:
		}
		l.mutex.Lock()
		buffer, l.queue = l.queue, buffer[:0]
		l.mutex.Unlock()
		if len(buffer) > 0 {
			write(buffer)
		}
	}
}

func (l *link) handleFrames(reader *bufio.Reader) {
	for f, err := readFrame(reader); err == nil; f, err = readFrame(reader) {
		l.handle(l, f)
	}
}

func (l *link) readUntilClosed(connection io.ReadCloser) {
	l.handleFrames(bufio.NewReaderSize(connection, 128<<10))
	connection.Close()
}

func serveConnection(connection net.Conn, handle frameHandler) {
	l, done := newLink(handle), make(chan struct{})
	go l.writeFrames(done, func(buffer []byte) { _, _ = connection.Write(buffer) }) // The reader detects errors.
	l.readUntilClosed(connection)
	close(done)
}

// newRemoteLink dials address at the first frame, and again after a connection error.
func newRemoteLink(address string, handle frameHandler) *link {
	l, dialer := newLink(handle), net.Dialer{Timeout: 3 * time.Second, KeepAlive: -1}
	var connection net.Conn
	go l.writeFrames(nil, func(buffer []byte) {
		for {
			var err error
			if connection == nil {
				if connection, err = dialer.Dial("tcp", address); err != nil {
					time.Sleep(100 * time.Millisecond)
					continue
				}
				go l.readUntilClosed(connection)
			}
			writtenSize, err := connection.Write(buffer)
			if err != nil {
				connection.Close()
				connection = nil
			}
			if writtenSize > 0 { // A partial write is not repeated: it would duplicate frames.
				return
			}
		}
	})
	return l
}

// newLocalLink delivers frames between the roles of one process without a socket.
func newLocalLink(handle frameHandler) *link {
	l, source, reader := newLink(handle), new(bytes.Reader), bufio.NewReader(nil)
	go l.writeFrames(nil, func(buffer []byte) {
		source.Reset(buffer)
		reader.Reset(source)
		l.handleFrames(reader)
	})
	return l
}

// linkPool holds one outgoing link per address. It is used only during startup.
type linkPool struct {
	localAddress string
	handle       frameHandler
	links        map[string]*link
}

func newLinkPool(localAddress string, handle frameHandler) *linkPool {
	return &linkPool{localAddress, handle, map[string]*link{}}
}

func (p *linkPool) getLinks(addresses []string) (links []*link) {
	for _, address := range addresses {
		if p.links[address] == nil && address == p.localAddress {
			p.links[address] = newLocalLink(p.handle)
		} else if p.links[address] == nil {
			p.links[address] = newRemoteLink(address, p.handle)
		}
		links = append(links, p.links[address])
	}
	return links
}
