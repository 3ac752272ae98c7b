package node_test

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"net/http"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-docs/quire/internal/base/codec"
	"github.com/palisade-docs/quire/internal/node"
	"github.com/palisade-docs/quire/internal/rpc/api"
	"github.com/palisade-docs/quire/internal/rpc/transport"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

func measureHeapBytes() int64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}

func TestPeerFramesStayWithinTheMemoryOfANode(t *testing.T) {
	for _, methodName := range []string{"blob.PutBulk", api.Commit.GetName()} {
		t.Run(methodName, func(t *testing.T) { checkPeerFrameMemory(t, methodName) })
	}
}

// No payload is sent, so the allocated pages do not become resident.
func checkPeerFrameMemory(t *testing.T, methodName string) {
	const memoryBytes, frameCount, callID, kindRequest = 512 << 20, 8, 1, 1
	header := binary.LittleEndian.AppendUint64(nil, transport.MaxMessageBytes)
	header = binary.LittleEndian.AppendUint64(header, callID<<8|kindRequest)
	header = binary.LittleEndian.AppendUint32(header, codec.ComputeChecksum([]byte(methodName)))
	header = binary.LittleEndian.AppendUint32(header, codec.ComputeChecksum(header))
	synctest.Test(t, func(t *testing.T) {
		initialBytes := measureHeapBytes()
		cluster := testcluster.Start(t, testcluster.Options{NodeCount: 1, ConfigureNode: func(_ int, config *node.Config) { config.MemoryBytes = memoryBytes }})
		for range frameCount {
			connection, err := cluster.Network.NewDialer(testcluster.ClientAddress)(t.Context(), cluster.GetAddress(0))
			requireNoError(t, err)
			t.Cleanup(func() { _ = connection.Close() })
			_, err = fmt.Fprintf(connection, "GET %s HTTP/1.1\r\nHost: localhost\r\nConnection: Upgrade\r\nUpgrade: quire/1\r\nQuire-Lane: %d\r\nQuire-Node-Id: 0\r\n\r\n%s",
				transport.PeerPath, transport.LaneBulk, header)
			requireNoError(t, err)
			response, err := http.ReadResponse(bufio.NewReader(connection), nil)
			requireNoError(t, err)
			if _ = response.Body.Close(); response.StatusCode != http.StatusSwitchingProtocols {
				t.Fatalf("the upgrade has status %d, expected %d", response.StatusCode, http.StatusSwitchingProtocols)
			}
		}
		time.Sleep(100 * time.Millisecond)
		if heapBytes := measureHeapBytes() - initialBytes; heapBytes > memoryBytes {
			t.Fatalf("%d peer frames hold %d heap bytes, expected at most MemoryBytes = %d", frameCount, heapBytes, memoryBytes)
		}
	})
}
