//go:build !linux

package processor

func waitForNetworkPoll() (hasWaited bool) { return false }
