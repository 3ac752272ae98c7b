package transport

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strconv"

	"github.com/palisade-docs/quire/internal/base/errcode"
)

const (
	// PeerPathPrefix begins the PeerPath of every release.
	PeerPathPrefix = "/quire/peer"
	// PeerPath is the URL path at which nodes connect to each other. It stays the same in later releases,
	// which negotiate their messages. Each of release.Legacy has a path of its own.
	PeerPath = PeerPathPrefix + "/6"
	// ClientPath is the URL path at which clients connect.
	ClientPath = "/quire/client"

	// protocolToken names the frame format in the Upgrade header. A caller may offer several.
	protocolToken = "quire/1"

	clusterIDHeader = "Quire-Cluster-Id"
	nodeIDHeader    = "Quire-Node-Id"
	laneHeader      = "Quire-Lane"
	// lastingHeader carries errcode.Error.IsLasting, and IsRecent if it has recentValue.
	lastingHeader = "Quire-Lasting"
	recentValue   = "recent"

	maxUpgradeResponseBytes = 64 << 10
)

// identity names a node, or the node that a caller expects. Zero fields are unknown.
type identity struct {
	clusterID string
	nodeID    uint64
}

// checkExpected returns an error unless the node i may serve a caller that expects expected.
// A node without a cluster accepts any cluster id, so that it can be initialized.
func (i identity) checkExpected(expected identity) error {
	switch {
	case expected.clusterID != "" && i.clusterID != "" && expected.clusterID != i.clusterID:
		return errcode.New(errcode.Unavailable, "the address is served by cluster %s, expected cluster %s", i.clusterID, expected.clusterID)
	case expected.nodeID == 0 || expected.nodeID == i.nodeID:
		return nil
	case i.nodeID == 0:
		return errcode.New(errcode.Unavailable, "the address is served by a node that has not joined a cluster, expected node %d", expected.nodeID)
	default:
		return errcode.New(errcode.Unavailable, "the address is served by node %d, expected node %d", i.nodeID, expected.nodeID)
	}
}

// CheckExpectedCluster returns Unavailable if request names another cluster. It may precede authentication,
// and so does not reveal the server's own.
func (s *Server) CheckExpectedCluster(request *http.Request) error {
	expected := identity{clusterID: request.Header.Get(clusterIDHeader)}
	if s.identity.Load().checkExpected(expected) != nil {
		return errcode.New(errcode.Unavailable, "the address is served by another cluster, expected cluster %.100s", expected.clusterID)
	}
	return nil
}

type refusalBody struct {
	Code    errcode.Code `json:"code"`
	Message string       `json:"message"`
}

// WriteRefusal answers an HTTP request with the code and message of err as JSON. If the request is
// an upgrade, the caller's error has that code and wraps ErrNotSent.
func WriteRefusal(writer http.ResponseWriter, err error) {
	coded := errcode.From(err)
	writer.Header().Set("Content-Type", "application/json")
	if coded.IsLasting && coded.IsRecent {
		writer.Header().Set(lastingHeader, recentValue)
	} else if coded.IsLasting {
		writer.Header().Set(lastingHeader, "true")
	}
	writer.WriteHeader(getHTTPStatus(coded.Code))
	_ = json.NewEncoder(writer).Encode(refusalBody{Code: coded.Code, Message: coded.Message})
}

func getHTTPStatus(code errcode.Code) int {
	switch code {
	case errcode.Unauthenticated:
		return http.StatusUnauthorized
	case errcode.PermissionDenied:
		return http.StatusForbidden
	case errcode.UnknownEndpoint, errcode.NotFound:
		return http.StatusNotFound
	case errcode.Overloaded:
		return http.StatusTooManyRequests
	case errcode.Unavailable:
		return http.StatusServiceUnavailable
	case errcode.Aborted:
		return http.StatusConflict
	case errcode.SnapshotTooOld, errcode.UploadExpired:
		return http.StatusGone
	case errcode.PreconditionFailed:
		return http.StatusPreconditionFailed
	case errcode.TooLarge:
		return http.StatusRequestEntityTooLarge
	case errcode.RangeNotSatisfiable:
		return http.StatusRequestedRangeNotSatisfiable
	case errcode.NoSpace, errcode.QuotaExceeded:
		return http.StatusInsufficientStorage
	case errcode.OutcomeUnknown:
		return http.StatusGatewayTimeout
	case errcode.Internal:
		return http.StatusInternalServerError
	default:
		return http.StatusBadRequest
	}
}

// parseUpgradeRequest returns the lane and the identity that the caller expects.
func parseUpgradeRequest(request *http.Request) (Lane, identity, error) {
	expected := identity{clusterID: request.Header.Get(clusterIDHeader)}
	if token := request.Header.Get("Upgrade"); !isProtocolOffered(token) || request.ProtoMajor != 1 {
		return 0, expected, errcode.New(errcode.InvalidArgument,
			"this endpoint requires an HTTP/1.1 upgrade to %q, got %s with upgrade %q", protocolToken, request.Proto, token)
	}
	lane, err := strconv.ParseUint(request.Header.Get(laneHeader), 10, 8)
	if err != nil || lane >= uint64(laneCount) {
		return 0, expected, errcode.New(errcode.InvalidArgument, "header %s must be an integer below %d", laneHeader, laneCount)
	}
	if expected.nodeID, err = strconv.ParseUint(request.Header.Get(nodeIDHeader), 10, 64); err != nil {
		return 0, expected, errcode.New(errcode.InvalidArgument, "header %s must be a node id or 0", nodeIDHeader)
	}
	return Lane(lane), expected, nil
}

func formatUpgradeResponse(clusterID, support string) []byte {
	return fmt.Appendf(nil, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: %s\r\n%s: %s\r\n%s: %s\r\n%s: 1\r\n\r\n",
		protocolToken, clusterIDHeader, clusterID, supportHeader, support, tracingHeader)
}

// dialAndUpgrade returns a socket that is ready for frames, and the header of the server's response.
func (p *Pool) dialAndUpgrade(ctx context.Context, peer *Peer, lane Lane) (socket net.Conn, header http.Header, err error) {
	target := peer.target
	rawSocket, err := p.config.Dial(ctx, target.Address)
	if err != nil {
		return nil, nil, err
	}
	stopClosing := context.AfterFunc(ctx, func() { _ = rawSocket.Close() })
	socket = rawSocket
	baseTLS := p.config.TLS
	if p.config.GetTLS != nil {
		baseTLS = p.config.GetTLS()
	}
	if baseTLS != nil {
		socket = tls.Client(newRecordSocket(rawSocket), newClientTLSConfig(baseTLS, target.Address))
	}
	if err = p.newUpgradeRequest(target, lane).Write(socket); err == nil {
		header, err = readUpgradeResponse(socket)
		err = peer.recordSupport(header, err)
	}
	if !stopClosing() {
		err = ctx.Err()
	}
	if err != nil {
		_ = rawSocket.Close()
		if _, isPlaintext := errors.AsType[tls.RecordHeaderError](err); isPlaintext {
			// This is no refusal, since another program may have taken the address of a stopped node.
			err = errors.New("the node does not use TLS; start it with --cluster-key, or connect without a cluster key or CA certificate")
		}
		return nil, nil, fmt.Errorf("handshake: %w", err)
	}
	return socket, header, nil
}

func newClientTLSConfig(base *tls.Config, address string) *tls.Config {
	config := base.Clone()
	if len(config.NextProtos) == 0 || slices.Contains(config.NextProtos, "h2") {
		config.NextProtos = []string{"http/1.1"} // HTTP/2 has no upgrade
	}
	if config.ServerName == "" {
		config.ServerName, _, _ = net.SplitHostPort(address)
	}
	return config
}

func (p *Pool) newUpgradeRequest(target Target, lane Lane) *http.Request {
	header := p.config.Header.Clone()
	if header == nil {
		header = http.Header{}
	}
	if p.config.UpdateHeader != nil {
		p.config.UpdateHeader(header)
	}
	if p.config.GetSupport != nil {
		header.Set(supportHeader, formatSupport(p.config.GetSupport()))
	}
	header.Set("Connection", "Upgrade")
	header.Set("Upgrade", protocolToken)
	header.Set(laneHeader, strconv.Itoa(int(lane)))
	header.Set(nodeIDHeader, strconv.FormatUint(target.NodeID, 10))
	header.Set(clusterIDHeader, *p.clusterID.Load())
	return &http.Request{Method: http.MethodGet, URL: &url.URL{Host: target.Address, Path: p.config.Path}, Header: header}
}

// readUpgradeResponse returns the response's header, also with the *errcode.Error of a refusal.
func readUpgradeResponse(source io.Reader) (http.Header, error) {
	reader := bufio.NewReader(io.LimitReader(source, maxUpgradeResponseBytes))
	response, err := http.ReadResponse(reader, nil)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusSwitchingProtocols {
		body, _ := io.ReadAll(response.Body)
		var refusal refusalBody
		if json.Unmarshal(body, &refusal) == nil && refusal.Code != "" {
			lasting := response.Header.Get(lastingHeader)
			return response.Header, &errcode.Error{Code: refusal.Code, Message: refusal.Message, IsLasting: lasting != "", IsRecent: lasting == recentValue}
		}
		return nil, fmt.Errorf("unexpected HTTP status %d with body %.100q", response.StatusCode, body)
	}
	if token := response.Header.Get("Upgrade"); token != protocolToken {
		return nil, fmt.Errorf("server upgraded to %q, expected %q", token, protocolToken)
	}
	if reader.Buffered() > 0 {
		return nil, errors.New("server sent data before the first request")
	}
	return response.Header, nil
}

// closeSocket closes socket without the TLS closure alert, which blocks if the peer is not reading.
// Frames carry their length, so truncation is detected without the alert.
func closeSocket(socket net.Conn) {
	if tlsSocket, ok := socket.(*tls.Conn); ok {
		socket = tlsSocket.NetConn()
	}
	_ = socket.Close()
}
