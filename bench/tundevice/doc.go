//go:build linux

// Package tundevice creates the TUN devices through which the benchmarks delay packets.
package tundevice
