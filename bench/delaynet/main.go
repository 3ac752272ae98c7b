//go:build linux

package main

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"github.com/palisade-docs/quire/bench/tundevice"
)

const (
	maxHostCount    = 254
	maxPacketBytes  = 1 << 16
	ipv4HeaderBytes = 20
	// maxSleep bounds the lateness of a packet that arrives during a sleep with an earlier due time.
	maxSleep = 500 * time.Microsecond
)

func main() {
	hostCount := flag.Int("hosts", 4, "number of devices")
	roundTrip := flag.Duration("round-trip", 2500*time.Microsecond, "mean delay of a round trip")
	jitter := flag.Duration("jitter", time.Millisecond, "largest difference between a round trip's delay and the mean")
	flag.Parse()
	fmt.Fprintln(os.Stderr, "delaynet:", routePackets(*hostCount, *roundTrip, *jitter))
	os.Exit(1)
}

// routePackets returns only with an error. The exit of the process ends its goroutines.
func routePackets(hostCount int, roundTrip, jitter time.Duration) error {
	if hostCount < 2 || hostCount > maxHostCount || jitter < 0 || jitter > roundTrip {
		return fmt.Errorf("hosts %d must be 2 to %d, and jitter %v must be 0 to the round trip %v", hostCount, maxHostCount, jitter, roundTrip)
	}
	inboxes := make([]chan packet, hostCount)
	for index := range inboxes {
		inboxes[index] = make(chan packet, maxQueuedPacketCount)
	}
	readErrors := make(chan error)
	for index, inbox := range inboxes {
		device, err := tundevice.Create(fmt.Sprintf("host%d", index+1))
		if err != nil {
			return err
		}
		queue := &delayQueue{meanDelay: roundTrip / 2, jitter: jitter / 2, random: rand.New(rand.NewPCG(1, uint64(index)))}
		go func() { readErrors <- readPackets(device, index, inboxes) }()
		go deliverPackets(device, inbox, queue)
	}
	return <-readErrors
}

// readPackets drops packets that are not IPv4 or that no host has the address of.
func readPackets(device *os.File, sourceIndex int, inboxes []chan packet) error {
	buffer := make([]byte, maxPacketBytes)
	for {
		length, err := device.Read(buffer)
		if err != nil {
			return err
		}
		if length < ipv4HeaderBytes || buffer[0]>>4 != 4 {
			continue
		}
		if index := int(buffer[ipv4HeaderBytes-1]) - 1; index >= 0 && index < len(inboxes) {
			inboxes[index] <- packet{data: bytes.Clone(buffer[:length]), sourceIndex: sourceIndex, sendTime: time.Now()}
		}
	}
}

func deliverPackets(device *os.File, inbox <-chan packet, queue *delayQueue) {
	for {
		for len(queue.packets) == 0 || len(inbox) > 0 {
			queue.addPacket(<-inbox)
		}
		if remaining := time.Until(queue.packets[0].dueTime); remaining > 0 {
			// time.Sleep would round up to a millisecond. The loop repeats an interrupted sleep.
			_ = unix.Nanosleep(new(unix.NsecToTimespec(min(remaining, maxSleep).Nanoseconds())), nil)
			continue
		}
		_, _ = device.Write(queue.removeFirstPacket().data) // A device that is down loses the packet.
	}
}
