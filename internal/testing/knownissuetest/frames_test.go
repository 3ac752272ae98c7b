package knownissuetest

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"net"
	"net/http"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/codec"
	"github.com/palisade-docs/quire/internal/rpc/transport"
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
