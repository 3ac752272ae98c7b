//go:build !linux

package transport

import "net"

func replaceBBR(net.Conn) {}
