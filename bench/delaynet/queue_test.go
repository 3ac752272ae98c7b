//go:build linux

package main

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestQueueBoundsDelaysAndKeepsEachSourceInOrder(t *testing.T) {
	const sourceCount = 3
	random := rand.New(rand.NewPCG(1, 2))
	queue := &delayQueue{meanDelay: 2 * time.Millisecond, jitter: time.Millisecond, random: random}
	sendTime := time.Unix(1, 0)
	for range maxQueuedPacketCount + 5 {
		sendTime = sendTime.Add(time.Duration(1 + random.IntN(200_000)))
		queue.addPacket(packet{sourceIndex: random.IntN(sourceCount), sendTime: sendTime})
	}
	if len(queue.packets) != maxQueuedPacketCount {
		t.Fatalf("the queue holds %d packets, expected %d", len(queue.packets), maxQueuedPacketCount)
	}
	var lastSendTimes [sourceCount]time.Time
	var lastDueTime time.Time
	minDelay, maxDelay := time.Hour, time.Duration(0)
	for len(queue.packets) > 0 {
		next := queue.removeFirstPacket()
		if next.dueTime.Before(lastDueTime) || next.sendTime.Before(lastSendTimes[next.sourceIndex]) {
			t.Fatalf("packet %+v is out of order", next)
		}
		lastDueTime, lastSendTimes[next.sourceIndex] = next.dueTime, next.sendTime
		delay := next.dueTime.Sub(next.sendTime)
		minDelay, maxDelay = min(minDelay, delay), max(maxDelay, delay)
	}
	if minDelay < time.Millisecond || maxDelay > 3*time.Millisecond || maxDelay-minDelay < time.Millisecond {
		t.Errorf("delays range from %v to %v, expected most of 1ms to 3ms", minDelay, maxDelay)
	}
}
