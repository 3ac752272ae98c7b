package transport

import (
	"net"
	"testing"

	"golang.org/x/sys/unix"
)

func TestOnlyTheBulkLaneKeepsBBR(t *testing.T) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	requireNoError(t, err)
	defer listener.Close()
	for _, initialName := range []string{"reno", "bbr"} {
		for lane := range laneCount {
			socket, err := dialTCP(t.Context(), listener.Addr().String())
			requireNoError(t, err)
			t.Cleanup(func() { closeSocket(socket) })
			var descriptor int
			requireNoError(t, getRawSocket(socket).Control(func(raw uintptr) { descriptor = int(raw) }))
			if err := unix.SetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION, initialName); err != nil {
				t.Skipf("congestion control %s is unavailable: %v", initialName, err)
			}
			newSendQueue(maxQueuedResponseBytes, lane).start(socket, nil)
			name, err := unix.GetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION)
			requireNoError(t, err)
			if expectsChange := initialName == "bbr" && lane != LaneBulk; (name != initialName) != expectsChange {
				t.Errorf("lane %s went from %s to %s; expected a change: %t", laneNames[lane], initialName, name, expectsChange)
			}
		}
	}
}
