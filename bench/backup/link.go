package main

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

const (
	segmentBytes = 64 << 10
	// windowBytes is the largest send buffer of Linux by default. It limits one connection to that much in each round trip.
	windowBytes = 4 << 20
)

// link is a TCP proxy with a delay, a shared rate in each direction, and a window for each connection. It has no slow start and no loss.
type link struct {
	roundTrip        time.Duration
	upload, download direction
}

type direction struct {
	limiter   *rate.Limiter
	byteCount atomic.Int64
}

func newLink(roundTrip time.Duration, bytesPerSecond float64) *link {
	l := &link{roundTrip: roundTrip}
	burstBytes := max(segmentBytes, int(bytesPerSecond/100))
	l.upload.limiter, l.download.limiter = rate.NewLimiter(rate.Limit(bytesPerSecond), burstBytes), rate.NewLimiter(rate.Limit(bytesPerSecond), burstBytes)
	return l
}

// forwardConnections returns once listener is closed.
func (l *link) forwardConnections(ctx context.Context, listener net.Listener, serverAddress string) {
	for {
		client, err := listener.Accept()
		if err != nil {
			return
		}
		go func() {
			defer client.Close()
			// The handshake takes a round trip.
			time.Sleep(l.roundTrip)
			server, err := new(net.Dialer).DialContext(ctx, "tcp", serverAddress)
			if err != nil {
				return
			}
			var directions sync.WaitGroup
			directions.Go(func() { l.forwardBytes(ctx, &l.upload, server, client) })
			directions.Go(func() { l.forwardBytes(ctx, &l.download, client, server) })
			directions.Wait()
		}()
	}
}

type delayedSegment struct {
	buffer  *[segmentBytes]byte
	length  int
	dueTime time.Time
}

var segmentBuffers = sync.Pool{New: func() any { return new([segmentBytes]byte) }}

// forwardBytes closes destination at the end of source.
func (l *link) forwardBytes(ctx context.Context, d *direction, destination, source net.Conn) {
	// The queue has the segments of one way, which are half of the window.
	segments := make(chan delayedSegment, windowBytes/segmentBytes/2)
	go func() {
		defer close(segments)
		for {
			buffer := segmentBuffers.Get().(*[segmentBytes]byte)
			length, err := source.Read(buffer[:])
			if err != nil || d.limiter.WaitN(ctx, length) != nil {
				return
			}
			d.byteCount.Add(int64(length))
			segments <- delayedSegment{buffer, length, time.Now().Add(l.roundTrip / 2)}
		}
	}()
	defer destination.Close()
	for segment := range segments {
		time.Sleep(time.Until(segment.dueTime))
		if _, err := destination.Write(segment.buffer[:segment.length]); err != nil {
			_ = source.Close()
		}
		segmentBuffers.Put(segment.buffer)
	}
}
