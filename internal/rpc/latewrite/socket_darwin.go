package latewrite

import "golang.org/x/sys/unix"

// tcpStateEstablished is TCPS_ESTABLISHED of netinet/tcp_fsm.h.
const tcpStateEstablished = 4

// isPeerClosed reports whether the TCP socket descriptor has received a FIN or a reset.
func isPeerClosed(descriptor int) bool {
	info, err := unix.GetsockoptTCPConnectionInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_CONNECTION_INFO)
	return err == nil && info.State != tcpStateEstablished
}
