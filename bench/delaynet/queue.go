//go:build linux

package main

import (
	"math/rand/v2"
	"slices"
	"sort"
	"time"
)

const maxQueuedPacketCount = 10_000

type packet struct {
	data              []byte
	sourceIndex       int
	sendTime, dueTime time.Time
}

// delayQueue holds the packets to one host, ordered by due time.
type delayQueue struct {
	// A delay is uniform within jitter of meanDelay, unless it would reorder the packets of a source.
	meanDelay, jitter time.Duration
	random            *rand.Rand
	packets           []packet
	lastDueTimes      [maxHostCount]time.Time
}

// addPacket drops added if the queue is full.
func (q *delayQueue) addPacket(added packet) {
	if len(q.packets) == maxQueuedPacketCount {
		return
	}
	added.dueTime = added.sendTime.Add(q.meanDelay - q.jitter + time.Duration(q.random.Int64N(int64(2*q.jitter)+1)))
	if lastDueTime := q.lastDueTimes[added.sourceIndex]; lastDueTime.After(added.dueTime) {
		added.dueTime = lastDueTime
	}
	q.lastDueTimes[added.sourceIndex] = added.dueTime
	index := sort.Search(len(q.packets), func(index int) bool { return q.packets[index].dueTime.After(added.dueTime) })
	q.packets = slices.Insert(q.packets, index, added)
}

func (q *delayQueue) removeFirstPacket() packet {
	first := q.packets[0]
	q.packets[0] = packet{}
	q.packets = q.packets[1:]
	return first
}
