//go:build linux || darwin

package slowlink

import "golang.org/x/sys/unix"

func setUnsentLimit(descriptor uintptr) {
	// Only TCP sockets have the option.
	_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentBytes)
}
