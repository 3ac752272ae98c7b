//go:build linux

// Command delaynet routes IPv4 packets between the TUN devices host1 to hostN with a delay and
// jitter. The last byte of a destination address selects the device. Packets between two hosts stay
// in order. It needs no netem in the kernel. scripts/benchmark-delayed.sh assigns the devices.
package main
