package conformance

import (
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

type proxyMode int

const (
	forwardAll proxyMode = iota
	dropResponses
	holdRequests
)

// lateResponseTimeout limits the wait for a response to held bytes, which need not contain a request.
const lateResponseTimeout = 3 * time.Second

// faultProxy forwards TCP connections to one node, so its faults apply to every protocol. It hides the
// client's closes from the node, which would otherwise cancel the requests.
type faultProxy struct {
	address string
	mutex   sync.Mutex
	target  string
	mode    proxyMode
	links   []*proxyLink
	// bytesPerSecond, unless it is 0, limits each direction of each connection.
	bytesPerSecond, forwardedBytes atomic.Int64
}

type proxyLink struct {
	client, node net.Conn
	heldBytes    []byte
	// responses gets a value when the node sends bytes or closes the connection.
	responses chan struct{}
}

func startProxy(t *testing.T, target string) *faultProxy {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	p := &faultProxy{address: listener.Addr().String(), target: target}
	var acceptor, forwarders sync.WaitGroup
	acceptor.Go(func() {
		for {
			client, err := listener.Accept()
			if err != nil {
				return
			}
			p.mutex.Lock()
			target := p.target
			p.mutex.Unlock()
			node, err := net.Dial("tcp", target)
			if err != nil {
				client.Close()
				continue
			}
			link := &proxyLink{client: client, node: node, responses: make(chan struct{}, 1)}
			p.mutex.Lock()
			p.links = append(p.links, link)
			p.mutex.Unlock()
			forwarders.Go(func() { p.forwardRequests(link) })
			forwarders.Go(func() { p.forwardResponses(link) })
		}
	})
	t.Cleanup(func() {
		listener.Close()
		acceptor.Wait()
		p.resetConnections()
		forwarders.Wait()
	})
	return p
}

func (p *faultProxy) readAtRate(connection net.Conn, buffer []byte) (int, error) {
	byteCount, err := connection.Read(buffer)
	if rate := p.bytesPerSecond.Load(); rate != 0 {
		time.Sleep(time.Duration(byteCount) * time.Second / time.Duration(rate))
	}
	p.forwardedBytes.Add(int64(byteCount))
	return byteCount, err
}

func (p *faultProxy) forwardRequests(link *proxyLink) {
	buffer := make([]byte, 32<<10)
	for {
		byteCount, err := p.readAtRate(link.client, buffer)
		if err != nil {
			return
		}
		p.mutex.Lock()
		isHeld := p.mode == holdRequests || len(link.heldBytes) > 0
		if isHeld {
			link.heldBytes = append(link.heldBytes, buffer[:byteCount]...)
		}
		p.mutex.Unlock()
		if !isHeld {
			// forwardResponses detects a failed connection.
			_, _ = link.node.Write(buffer[:byteCount])
		}
	}
}

func (p *faultProxy) forwardResponses(link *proxyLink) {
	defer link.client.Close()
	defer close(link.responses)
	buffer := make([]byte, 32<<10)
	for {
		byteCount, err := p.readAtRate(link.node, buffer)
		if err != nil {
			return
		}
		p.mutex.Lock()
		isDropped, isLate := p.mode == dropResponses, len(link.heldBytes) > 0
		p.mutex.Unlock()
		if isLate && len(link.responses) == 0 {
			link.responses <- struct{}{}
		}
		if !isDropped {
			// The client may have closed the connection.
			_, _ = link.client.Write(buffer[:byteCount])
		}
	}
}

// setMode does not release a connection that has held bytes.
func (p *faultProxy) setMode(mode proxyMode) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.mode = mode
}

// setTarget closes all connections, and forwards later ones to target.
func (p *faultProxy) setTarget(target string) {
	p.redirectNewConnections(target)
	p.resetConnections()
}

func (p *faultProxy) redirectNewConnections(target string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.target = target
}

// resetConnections closes all connections, and forwards later ones.
func (p *faultProxy) resetConnections() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, link := range p.links {
		link.client.Close()
		link.node.Close()
	}
	p.mode, p.links = forwardAll, nil
}

// deliverHeldRequests sends the held bytes to the node, and waits for its responses.
func (p *faultProxy) deliverHeldRequests() {
	var waiters sync.WaitGroup
	defer waiters.Wait()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, link := range p.links {
		if heldBytes := link.heldBytes; len(heldBytes) > 0 {
			waiters.Go(func() {
				// A failed connection closes link.responses.
				_, _ = link.node.Write(heldBytes)
				select {
				case <-link.responses:
				case <-time.After(lateResponseTimeout):
				}
			})
		}
	}
}
