//go:build linux

package main

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

const (
	maxBatchesInFlight = 4
	maxBatchLength     = 1024
	maxPendingCommits  = 1 << 18
)

type commitRequest struct {
	source      *link
	id          uint64
	pattern     pattern
	checked     bool   // The absence check has finished, or the pattern has none.
	recordGroup uint32 // The kindRecords frame that carried the record; 0 until it is sent.
}

type batch struct {
	id              uint64
	pattern         pattern
	startTime       time.Time
	commits         []commitRequest
	holderAckCount  int
	voterAckCount   int
	leaderAcked     bool
	lastRecordGroup uint32
	replyCount      int
}

// gateway batches commits. A batch is in flight until its first reply,
// so that a slow absence check delays only its own transaction.
type gateway struct {
	hosts                    *hosts
	leader                   *link
	holders, voters, storage []*link
	spacingTimer             *preciseTimer

	mutex         sync.Mutex
	pending       []commitRequest
	batches       map[uint64]*batch
	lastBatchID   uint64
	lastBatchTime time.Time
	spacing       time.Duration
	inFlightCount int
	timerArmed    bool
}

func newGateway(h *hosts, index int, pool *linkPool) *gateway {
	g := &gateway{
		hosts: h, leader: pool.getLinks(h.voters[:1])[0], storage: pool.getLinks(h.storage),
		holders:      pool.getLinks(slices.Concat(h.gateways[index:], h.gateways[:index])[:h.getHolderCount()]),
		voters:       newLinkPool(pool.localAddress, pool.handle).getLinks(h.voters), // Second connections, for bundles.
		spacingTimer: newPreciseTimer(), batches: map[uint64]*batch{}, lastBatchID: rand.Uint64(),
	}
	go g.runSpacingTimer()
	go g.expireBatches()
	return g
}

func (g *gateway) runSpacingTimer() {
	for {
		g.spacingTimer.waitForExpiry()
		g.mutex.Lock()
		g.timerArmed = false
		g.sendDueBatches()
		g.mutex.Unlock()
	}
}

// expireBatches releases the batches whose frames were lost.
func (g *gateway) expireBatches() {
	for now := range time.Tick(time.Second) {
		g.mutex.Lock()
		for id, b := range g.batches {
			if now.Sub(b.startTime) > transactionTimeout {
				delete(g.batches, id)
				if b.replyCount == 0 {
					g.inFlightCount--
				}
			}
		}
		g.sendDueBatches()
		g.mutex.Unlock()
	}
}

func (g *gateway) handleFrame(source *link, f frame) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	switch b := g.batches[f.id]; {
	case f.kind == kindCommit && len(g.pending) >= maxPendingCommits:
		droppedFrameCount.Add(1)
	case f.kind == kindCommit:
		g.spacing = time.Duration(f.argument) * time.Microsecond
		g.pending = append(g.pending, commitRequest{source: source, id: f.id, pattern: f.pattern, checked: f.pattern != patternToday})
	case b == nil: // The batch has completed or expired.
	case f.kind == kindCheckReply:
		b.commits[f.argument].checked = true
		if b.holderAckCount >= g.hosts.getHolderQuorum() {
			g.sendCheckedRecords(b)
		}
	case f.kind == kindHolderAck:
		if b.holderAckCount++; b.holderAckCount == g.hosts.getHolderQuorum() {
			g.sendCheckedRecords(b)
		}
	case f.kind == kindRecordsReply:
		g.replyToRecordGroup(b, f.argument)
	case f.kind == kindDirectAck:
		b.voterAckCount++
		b.leaderAcked = b.leaderAcked || f.argument == 0
		if b.leaderAcked && b.voterAckCount >= g.hosts.getMajority() {
			g.replyToRecordGroup(b, b.lastRecordGroup)
		}
	}
	g.sendDueBatches()
}

func (g *gateway) sendDueBatches() {
	for len(g.pending) > 0 && g.inFlightCount < maxBatchesInFlight {
		now := time.Now()
		if delay := g.spacing - now.Sub(g.lastBatchTime); delay > 0 {
			if !g.timerArmed {
				g.timerArmed = true
				g.spacingTimer.setDelay(delay)
			}
			return
		}
		length := 1
		for length < min(len(g.pending), maxBatchLength) && g.pending[length].pattern == g.pending[0].pattern {
			length++
		}
		g.lastBatchID++
		g.inFlightCount++
		b := &batch{id: g.lastBatchID, pattern: g.pending[0].pattern, startTime: now, commits: slices.Clone(g.pending[:length])}
		g.batches[b.id], g.lastBatchTime, g.pending = b, now, slices.Delete(g.pending, 0, length)
		g.sendBatch(b)
	}
}

func (g *gateway) sendBatch(b *batch) {
	destinations, kind := g.holders, kindHolderBundle
	if b.pattern.usesVoterBundles() {
		destinations, kind = g.voters, kindVoterBundle
	}
	if b.pattern != patternToday && b.pattern != patternNoCheck {
		g.sendCheckedRecords(b)
	}
	for _, destination := range destinations {
		destination.sendFrame(frame{kind: kind, pattern: b.pattern, size: bundleSize * len(b.commits), id: b.id})
	}
	if b.pattern == patternToday {
		for index := range b.commits {
			g.storage[rand.IntN(len(g.storage))].sendFrame(frame{kind: kindCheck, size: checkSize, id: b.id, argument: uint32(index)})
		}
	}
}

// sendCheckedRecords sends the checked, unsent records of b to the leader as one record group.
func (g *gateway) sendCheckedRecords(b *batch) {
	b.lastRecordGroup++
	size := 0
	for index := range b.commits {
		if commit := &b.commits[index]; commit.checked && commit.recordGroup == 0 {
			commit.recordGroup = b.lastRecordGroup
			size += recordSize
		}
	}
	if size > 0 {
		g.leader.sendFrame(frame{kind: kindRecords, pattern: b.pattern, size: size, id: b.id, argument: b.lastRecordGroup})
	}
}

func (g *gateway) replyToRecordGroup(b *batch, recordGroup uint32) {
	if b.replyCount == 0 {
		g.inFlightCount--
	}
	for _, commit := range b.commits {
		if commit.recordGroup == recordGroup {
			commit.source.sendFrame(frame{kind: kindCommitReply, size: ackSize, id: commit.id})
			b.replyCount++
		}
	}
	if b.replyCount == len(b.commits) {
		delete(g.batches, b.id)
	}
}
