package sequencer

import (
	"bytes"
	"context"
	"hash/maphash"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/ordering/certifier"
	"github.com/palisade-docs/quire/internal/ordering/lease"
	"github.com/palisade-docs/quire/internal/ordering/sequencer/sequencerpb"
)

const (
	// A folder lease is charged folderLeaseBytes. Most of them are holders, which have no waiting call.
	folderLeaseBytes = 4 << 10
	// maxOrderedFolderCount bounds the folders of one record whose leases it respects.
	maxOrderedFolderCount = 8
)

// folderSeed is unknown to clients, who could otherwise choose a folder that shares the lease of another tenant's.
var folderSeed = maphash.MakeSeed()

// folderLeases is the part of a leaseTable that drives lease.Folders. leaseTable.appendMutex guards it.
type folderLeases struct {
	capacity int
	// table is nil until this voter needs it.
	table *lease.Folders
	// wakeups has a channel for each waiter that a call has waited for.
	wakeups map[lease.ID]chan struct{}
	// held has the held chains that their gateways have not claimed.
	held map[uint64]*proposal
	// timer fires at timerTime, unless that is zero.
	timer     *time.Timer
	timerTime time.Time
}

func (f *folderLeases) getTable() *lease.Folders {
	if f.table == nil {
		f.table, f.wakeups, f.held = lease.NewFolders(f.capacity), map[lease.ID]chan struct{}{}, map[uint64]*proposal{}
	}
	return f.table
}

// appendWrittenFolders appends the first folders that record writes directly into.
func appendWrittenFolders(hashes []lease.FolderHash, record certifier.EncodedRecord) []lease.FolderHash {
	firstIndex := len(hashes)
	record.VisitWriteKeys(func(key []byte) bool {
		folder := key[:bytes.LastIndexByte(key, keyspace.Delimiter)+1]
		if hash := lease.FolderHash(maphash.Bytes(folderSeed, folder)); !slices.Contains(hashes[firstIndex:], hash) {
			hashes = append(hashes, hash)
		}
		return len(hashes)-firstIndex < maxOrderedFolderCount
	})
	return hashes
}

// heldChain is the payload of a held lease.Record.
type heldChain struct {
	id       uint64
	proposal *proposal
}

// holdChain moves the records of c, which the table has held, into a proposal of their own.
func (f *folderLeases) holdChain(own *proposal, c *chain) {
	held := heldChain{rand.Uint64() | 1, newProposal([]chain{{run: c.run}})}
	held.proposal.appendDeadline, c.folders.Payload, c.heldID = own.appendDeadline, held, held.id
	f.held[held.id], own.hasHeldChain = held.proposal, true
}

// claimHeld returns the held chain id once, or nil.
func (t *leaseTable) claimHeld(id uint64) *proposal {
	if id == 0 {
		return nil
	}
	t.appendMutex.Lock()
	defer t.appendMutex.Unlock()
	defer delete(t.folders.held, id)
	return t.folders.held[id]
}

// applyFolderEffects reports whether it has added proposals to the open entry. It requires appendMutex.
func (t *leaseTable) applyFolderEffects() (hasReleased bool) {
	effects, open := t.folders.table.TakeEffects(), t.getOpenEntry()
	for _, id := range effects.Woken {
		if wakeup := t.folders.wakeups[id]; wakeup != nil {
			close(wakeup)
			delete(t.folders.wakeups, id)
		}
	}
	for _, record := range effects.Released {
		held := record.Payload.(heldChain)
		open.proposals = append(open.proposals, held.proposal)
		// A later claim finds the decision by the transaction's id.
		time.AfterFunc(callTimeout, func() { t.claimHeld(held.id) })
	}
	return len(effects.Released) > 0
}

// scheduleFolderAdvance makes the timer fire by the table's due time. It requires appendMutex.
func (t *leaseTable) scheduleFolderAdvance() {
	f := &t.folders
	dueTime := f.table.GetDueTime()
	if dueTime.IsZero() || !f.timerTime.IsZero() && !dueTime.Before(f.timerTime) {
		return
	}
	if f.timerTime = dueTime; f.timer != nil {
		f.timer.Reset(time.Until(dueTime))
		return
	}
	f.timer = time.AfterFunc(time.Until(dueTime), func() {
		t.updateFolders(func(folders *lease.Folders, now time.Time) {
			f.timerTime = time.Time{}
			folders.Advance(now)
		})
	})
}

// updateFolders runs update under appendMutex, and then performs its effects.
func (t *leaseTable) updateFolders(update func(folders *lease.Folders, now time.Time)) {
	t.appendMutex.Lock()
	update(t.folders.getTable(), time.Now())
	hasReleased := t.applyFolderEffects()
	t.scheduleFolderAdvance()
	if t.appendMutex.Unlock(); hasReleased {
		t.requestEntry()
	}
}

func decodeFolderRequest(message *sequencerpb.FolderRequest, now time.Time) lease.FolderRequest {
	request := lease.FolderRequest{
		ID: lease.ID(message.Id), Folder: lease.FolderHash(maphash.String(folderSeed, message.Folder)), Owner: message.Owner, IsRetry: message.IsRetry,
		Term: time.Duration(message.TermMs) * time.Millisecond, WaitEndTime: now.Add(min(time.Duration(message.WaitMs)*time.Millisecond, leasePollTimeout)),
	}
	if message.TimeoutMs != 0 {
		request.Deadline = now.Add(time.Duration(message.TimeoutMs) * time.Millisecond)
	}
	return request
}

// answerRequest also returns the entry for which a holder must wait. It requires appendMutex.
func (t *leaseTable) answerRequest(request lease.FolderRequest, awaitsWrites bool, now time.Time, message *sequencerpb.FolderAnswer) (awaited *entry) {
	answer := t.folders.table.RequestLease(request, now)
	switch pending := t.findEntry(answer.Barrier); {
	case pending == nil:
	case awaitsWrites || pending.startVersion == 0:
		answer.State, awaited = lease.FolderWaiting, pending
	default:
		message.ExpectedVersion = pending.startVersion + answer.Barrier - pending.startNumber
	}
	message.State, message.Position = uint32(answer.State), uint32(answer.Position)
	return awaited
}

// requestFolders answers the requests of a read round. The caller reads the version afterward.
func (t *leaseTable) requestFolders(requests []*sequencerpb.FolderRequest) (answers []*sequencerpb.FolderAnswer) {
	if len(requests) == 0 {
		return nil
	}
	answers, messages := make([]*sequencerpb.FolderAnswer, len(requests)), make([]sequencerpb.FolderAnswer, len(requests))
	t.updateFolders(func(folders *lease.Folders, now time.Time) {
		for index, request := range requests {
			if answers[index] = &messages[index]; request.IsRelease {
				folders.ReleaseLease(lease.ID(request.Id), request.IsReader, now)
			} else {
				t.answerRequest(decodeFolderRequest(request, now), request.AwaitsWrites, now, answers[index])
			}
		}
	})
	return answers
}

// waitForFolder is requestFolders for one request, which waits for as long as that permits.
func (t *leaseTable) waitForFolder(ctx context.Context, message *sequencerpb.FolderRequest) *sequencerpb.FolderAnswer {
	request := decodeFolderRequest(message, time.Now())
	timeout := time.NewTimer(time.Until(request.WaitEndTime))
	defer timeout.Stop()
	for {
		answer, wakeup := &sequencerpb.FolderAnswer{}, chan struct{}(nil)
		t.updateFolders(func(_ *lease.Folders, now time.Time) {
			if awaited := t.answerRequest(request, message.AwaitsWrites, now, answer); awaited != nil {
				wakeup = awaited.done
			} else if wakeup = t.folders.wakeups[request.ID]; wakeup == nil && answer.State == uint32(lease.FolderWaiting) {
				wakeup = make(chan struct{})
				t.folders.wakeups[request.ID] = wakeup
			}
		})
		if answer.State != uint32(lease.FolderWaiting) {
			return answer
		}
		select {
		case <-wakeup:
		case <-timeout.C:
			return answer
		case <-ctx.Done():
			return answer
		}
	}
}

// awaitFolder returns a position that is committed, and that does not confirm the leadership.
func (s *Server) awaitFolder(ctx context.Context, request *sequencerpb.FolderRequest) (*sequencerpb.Position, error) {
	if !s.log.IsLeader() {
		return nil, errcode.New(errcode.NotLeader, "this voter is not the leader")
	}
	answer := s.leases.waitForFolder(ctx, request)
	position := s.buildPosition(s.machine.GetVersion(), 0)
	position.Folders = []*sequencerpb.FolderAnswer{answer}
	return position, s.checkVersions()
}
