package transport

import (
	"net"
	"strings"

	"golang.org/x/sys/unix"
)

// replaceBBR gives a socket that uses BBR a loss-based congestion control. Every 10 s, BBR limits a connection
// to four packets per round trip for 200 ms, which would decide p99. See journal/congestion-control.md.
func replaceBBR(socket net.Conn) {
	if rawSocket := getRawSocket(socket); rawSocket != nil {
		_ = rawSocket.Control(func(descriptor uintptr) {
			name, _ := unix.GetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION)
			// Only Reno is available to every process.
			if strings.HasPrefix(name, "bbr") && unix.SetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "cubic") != nil {
				_ = unix.SetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno")
			}
		})
	}
}
