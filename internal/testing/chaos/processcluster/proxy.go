package processcluster

import (
	"bufio"
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"sync"

	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/node"
)

const (
	copyBufferBytes = 64 << 10
	maxHeaderBytes  = 64 << 10
)

// link is one direction between two advertised addresses. A client has the empty address.
type link struct{ from, to string }

// network is a set of proxies and the state of the links between them.
type network struct {
	tasks *lifetime.Group

	mutex sync.Mutex
	// blockedLinks holds a channel that is closed when the link is unblocked.
	blockedLinks map[link]chan struct{}
}

func newNetwork() *network {
	return &network{tasks: lifetime.NewGroup(), blockedLinks: map[link]chan struct{}{}}
}

func (n *network) setBlocked(changed link, isBlocked bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	switch unblocked, wasBlocked := n.blockedLinks[changed]; {
	case isBlocked && !wasBlocked:
		n.blockedLinks[changed] = make(chan struct{})
	case !isBlocked && wasBlocked:
		close(unblocked)
		delete(n.blockedLinks, changed)
	}
}

func (n *network) waitUntilUnblocked(ctx context.Context, direction link) {
	n.mutex.Lock()
	unblocked := n.blockedLinks[direction]
	n.mutex.Unlock()
	if unblocked != nil {
		select {
		case <-unblocked:
		case <-ctx.Done():
		}
	}
}

// startProxy forwards connections to targetAddress until n.tasks stops, and returns its own address.
func (n *network) startProxy(targetAddress string) (string, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	address := listener.Addr().String()
	n.tasks.Start(func(ctx context.Context) {
		context.AfterFunc(ctx, func() { _ = listener.Close() })
		var connections sync.WaitGroup
		defer connections.Wait()
		for {
			caller, err := listener.Accept()
			if err != nil {
				return
			}
			connections.Go(func() { n.forwardConnection(ctx, caller, address, targetAddress) })
		}
	})
	return address, nil
}

func (n *network) forwardConnection(ctx context.Context, caller net.Conn, proxyAddress, targetAddress string) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = caller.Close() })
	var head bytes.Buffer
	request, err := http.ReadRequest(bufio.NewReader(io.TeeReader(io.LimitReader(caller, maxHeaderBytes), &head)))
	if err != nil {
		return
	}
	forward := link{from: request.Header.Get(node.CallerHeader), to: proxyAddress}
	backward := link{from: forward.to, to: forward.from}
	// A TCP handshake, and its refusal, needs both directions.
	n.waitUntilUnblocked(ctx, forward)
	n.waitUntilUnblocked(ctx, backward)
	target, err := new(net.Dialer).DialContext(ctx, "tcp", targetAddress)
	if err != nil {
		return
	}
	context.AfterFunc(ctx, func() { _ = target.Close() })
	var directions sync.WaitGroup
	directions.Go(func() { n.copyStream(ctx, backward, caller, target) })
	n.copyStream(ctx, forward, target, io.MultiReader(&head, caller))
	directions.Wait()
}

// copyStream closes destination when source has ended and direction delivers again.
func (n *network) copyStream(ctx context.Context, direction link, destination net.Conn, source io.Reader) {
	defer destination.Close()
	buffer := make([]byte, copyBufferBytes)
	for {
		length, readErr := source.Read(buffer)
		n.waitUntilUnblocked(ctx, direction)
		if _, writeErr := destination.Write(buffer[:length]); readErr != nil || writeErr != nil {
			return
		}
	}
}
