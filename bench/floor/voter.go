//go:build linux

package main

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

const (
	maxEntriesInFlight = 4
	bundleTimeout      = time.Second      // A follower then skips the entry without acknowledging it.
	batchStateLifetime = 30 * time.Second // Upper bound for a batchState that is never used.
)

// message is a received frame and the link for its reply.
type message struct {
	source *link
	frame
}

// batchState is what a voter has received of one batch.
type batchState struct {
	bundle, records   message
	confirmationCount int
}

type logEntry struct {
	message
	startTime time.Time
	records   []message // Leader only.
	ackCount  int       // Leader only.
}

// voter is the leader (index 0) or a follower. Entries are acknowledged and committed in log order.
type voter struct {
	hosts     *hosts
	index     int
	followers []*link
	disk      *disk

	mutex             sync.Mutex
	states, oldStates map[uint64]*batchState // Two generations, so that expiry needs no scan.
	readyRecords      []message
	entries           []*logEntry // Leader: in flight. Follower: waiting for bundles.
	lastLogIndex      uint64
}

func newVoter(h *hosts, index int, pool *linkPool, d *disk) *voter {
	v := &voter{hosts: h, index: index, disk: d, states: map[uint64]*batchState{}, lastLogIndex: rand.Uint64()}
	if index == 0 {
		v.followers = pool.getLinks(h.voters[1:])
	}
	go func() {
		for range time.Tick(batchStateLifetime / 2) {
			v.mutex.Lock()
			v.states, v.oldStates = map[uint64]*batchState{}, v.states
			v.mutex.Unlock()
		}
	}()
	return v
}

func (v *voter) getState(batchID uint64) *batchState {
	if state := v.oldStates[batchID]; state != nil {
		return state
	}
	if v.states[batchID] == nil {
		v.states[batchID] = &batchState{}
	}
	return v.states[batchID]
}

func (v *voter) deleteState(batchID uint64) {
	delete(v.states, batchID)
	delete(v.oldStates, batchID)
}

func (v *voter) handleFrame(source *link, f frame) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	switch {
	case f.kind == kindEntry:
		v.entries = append(v.entries, &logEntry{message: message{source, f}, startTime: time.Now()})
	case f.kind == kindEntryAck:
		for _, entry := range v.entries {
			if entry.id == f.id {
				entry.ackCount++
			}
		}
	case f.pattern == patternToday || f.pattern == patternNoCheck:
		v.readyRecords = append(v.readyRecords, message{source, f})
	default:
		v.updateState(message{source, f})
	}
	if v.index == 0 {
		v.commitEntries()
		v.appendEntry()
	} else {
		v.syncCompleteEntries()
	}
}

// updateState stores a bundle, records or a confirmation, and queues the records once they may be appended.
func (v *voter) updateState(m message) {
	state := v.getState(m.id)
	isReady := func() bool {
		return state.records.source != nil && (state.bundle.source != nil || state.confirmationCount >= v.hosts.getHolderQuorum())
	}
	wasReady := isReady()
	switch m.kind {
	case kindVoterBundle:
		state.bundle = m
	case kindRecords:
		state.records = m
	case kindConfirmation:
		state.confirmationCount++
	}
	if isReady() && !wasReady {
		v.readyRecords = append(v.readyRecords, state.records)
	}
	if isReady() && state.confirmationCount == v.hosts.getHolderCount() {
		v.deleteState(m.id)
	}
}

// appendEntry merges all ready records into one entry, if the leader's window has capacity.
func (v *voter) appendEntry() {
	if len(v.readyRecords) == 0 || len(v.entries) >= maxEntriesInFlight {
		return
	}
	v.lastLogIndex++
	entry := &logEntry{startTime: time.Now(), records: slices.Clone(v.readyRecords)}
	entry.kind, entry.id = kindEntry, v.lastLogIndex
	for _, records := range entry.records {
		entry.size += records.size
		if records.pattern.usesVoterBundles() {
			entry.batchIDs = append(entry.batchIDs, records.id)
		}
	}
	v.readyRecords, v.entries = v.readyRecords[:0], append(v.entries, entry)
	for _, follower := range v.followers {
		follower.sendFrame(entry.frame)
	}
	v.syncEntry(entry)
}

// commitEntries replies for the leader's committed log prefix, and discards entries that timed out.
func (v *voter) commitEntries() {
	for len(v.entries) > 0 {
		if entry := v.entries[0]; entry.ackCount >= v.hosts.getMajority() {
			for _, records := range entry.records {
				if records.pattern != patternDirect {
					records.source.sendFrame(makeReply(records.frame, kindRecordsReply, ackSize))
				}
			}
		} else if time.Since(entry.startTime) < transactionTimeout {
			return
		}
		v.entries = slices.Delete(v.entries, 0, 1)
	}
}

// syncCompleteEntries syncs the follower's log prefix whose bundles have all arrived.
func (v *voter) syncCompleteEntries() {
	isBundleMissing := func(batchID uint64) bool { return v.getState(batchID).bundle.source == nil }
	for ; len(v.entries) > 0; v.entries = v.entries[1:] {
		if entry := v.entries[0]; !slices.ContainsFunc(entry.batchIDs, isBundleMissing) {
			v.syncEntry(entry)
		} else if time.Since(entry.startTime) < bundleTimeout {
			return
		}
	}
}

// syncEntry persists entry and its bundles in one sync, then sends the acknowledgements.
func (v *voter) syncEntry(entry *logEntry) {
	size := entry.size
	var directBundles []message
	for _, batchID := range entry.batchIDs {
		bundle := v.getState(batchID).bundle
		v.deleteState(batchID)
		size += bundle.size
		if bundle.pattern == patternDirect {
			directBundles = append(directBundles, bundle)
		}
	}
	v.disk.requestSync(size, func() {
		for _, bundle := range directBundles {
			bundle.source.sendFrame(frame{kind: kindDirectAck, size: ackSize, id: bundle.id, argument: uint32(v.index)})
		}
		if ack := makeReply(entry.frame, kindEntryAck, ackSize); v.index == 0 {
			v.handleFrame(nil, ack)
		} else {
			entry.source.sendFrame(ack)
		}
	})
}
