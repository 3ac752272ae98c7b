package knownissuetest

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"net"
	"net/http"
	"runtime"
	"testing"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/codec"
	"github.com/palisade-docs/quire/internal/rpc/api"
	"github.com/palisade-docs/quire/internal/rpc/transport"
	"github.com/palisade-docs/quire/internal/testing/knownissue"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

// openFramedConnection performs the handshake of the framed protocol with node 0.
func (f *fixture) openFramedConnection(urlPath string, token quire.Token, lane transport.Lane) net.Conn {
	f.t.Helper()
	connection, err := f.Network.NewDialer(testcluster.ClientAddress)(f.t.Context(), f.GetAddress(0))
	f.requireNoError(err)
	f.t.Cleanup(func() { _ = connection.Close() })
	_, err = fmt.Fprintf(connection, "GET %s HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\n"+
		"Connection: Upgrade\r\nUpgrade: quire/1\r\nQuire-Lane: %d\r\nQuire-Node-Id: 0\r\n\r\n", urlPath, token.Secret, lane)
	f.requireNoError(err)
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	f.requireNoError(err)
	defer response.Body.Close()
	if response.StatusCode != http.StatusSwitchingProtocols {
		f.t.Fatalf("the upgrade has status %d, expected %d", response.StatusCode, http.StatusSwitchingProtocols)
	}
	return connection
}

func encodeRequestHeader(methodName string, callID, payloadBytes int, payloadChecksum uint32) []byte {
	const kindRequest = 1
	header := binary.LittleEndian.AppendUint32(nil, uint32(payloadBytes))
	header = binary.LittleEndian.AppendUint32(header, payloadChecksum)
	header = binary.LittleEndian.AppendUint64(header, uint64(callID)<<8|kindRequest)
	header = binary.LittleEndian.AppendUint32(header, codec.ComputeChecksum([]byte(methodName)))
	return binary.LittleEndian.AppendUint32(header, codec.ComputeChecksum(header))
}

// No payload is sent, so the allocated pages do not become resident.
func TestKnownIssuePeerFramesExceedTheMemoryOfANode(t *testing.T) {
	knownissue.ExpectFailure(t, "peer frames hold")
	const memoryBytes, frameCount = 512 << 20, 8
	runCluster(t, newSingleNodeOptions(memoryBytes), func(t *testing.T, f *fixture) {
		for range frameCount {
			connection := f.openFramedConnection(transport.PeerPath, quire.Token{}, transport.LaneBulk)
			_, err := connection.Write(encodeRequestHeader(api.Commit.GetName(), 1, transport.MaxMessageBytes, 0))
			f.requireNoError(err)
		}
		time.Sleep(100 * time.Millisecond)
		var statistics runtime.MemStats
		runtime.GC()
		if runtime.ReadMemStats(&statistics); statistics.HeapAlloc > memoryBytes {
			t.Fatalf("%d peer frames hold %d heap bytes, expected at most MemoryBytes = %d", frameCount, statistics.HeapAlloc, memoryBytes)
		}
	})
}
