package latewrite

import "golang.org/x/sys/unix"

// isPeerClosed reports whether the TCP socket descriptor has received a FIN or a reset.
func isPeerClosed(descriptor int) bool {
	info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
	return err == nil && info.State != unix.BPF_TCP_ESTABLISHED
}
