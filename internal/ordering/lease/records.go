package lease

import (
	"cmp"
	"slices"
	"time"
)

const (
	// MaxProtection bounds the time for which one lease holds other records. No record is held again after that time.
	MaxProtection = 500 * time.Millisecond
	// A first attempt is protected for protectionFactor times the mean hold, so that a stalled one stalls few others.
	protectionFactor = 3
	// maxHeldBytes also bounds what the held records add to one entry.
	maxHeldBytes = 2 << 20
	// maxChainLength bounds the search for a cycle of held records. A longer one ends with a protection.
	maxChainLength = 16
)

// Record is what Folders knows of a record that is ready for the log.
type Record struct {
	// ID is the folder lease that the record ends, or 0.
	ID ID
	// Folders are those that it writes directly into.
	Folders []FolderHash
	// MayBeHeld is false for a record that must pass all holders.
	MayBeHeld bool
	// ChainedCount records follow it as one unit, and ByteCount includes them.
	ChainedCount, ByteCount int
	// Payload belongs to the caller.
	Payload any

	offerTime time.Time
	// blocker is the lease behind which the record is held.
	blocker *folderLease
}

// OfferRecord reports whether record is admitted to the log, ahead of those that it releases. Otherwise it is held,
// and FolderEffects.Released will have it within twice MaxProtection.
func (f *Folders) OfferRecord(record *Record, now time.Time) (isAdmitted bool) {
	if own := f.findHolder(record.ID); own != nil {
		f.meanHold = updateMean(cmp.Or(f.meanHold, MaxProtection/protectionFactor), min(now.Sub(own.grantTime), MaxProtection))
	}
	if record.offerTime = now; f.holdRecord(record, now) {
		return false
	}
	var buffer [4]*folderLease
	f.passFolders(f.admitRecord(record, buffer[:0]), now)
	return true
}

// GetAdmittedCount returns the number of the last admitted record.
func (f *Folders) GetAdmittedCount() uint64 { return f.admittedCount }

func (f *Folders) findHolder(id ID) *folderLease {
	if own := f.leases[id]; own != nil && own.queue.holder == own {
		return own
	}
	return nil
}

func (f *Folders) findOtherHolder(folder FolderHash, id ID) *folderLease {
	if queue := f.queues[folder]; queue != nil && queue.holder != nil && queue.holder.ID != id {
		return queue.holder
	}
	return nil
}

func (f *Folders) getProtection(holder *folderLease) time.Duration {
	if holder.IsRetry || f.meanHold == 0 {
		return min(holder.Term, MaxProtection)
	}
	return min(holder.Term, MaxProtection, protectionFactor*f.meanHold)
}

// isFutile reports that record is a copy of an earlier one, or will abort. It should neither wait nor end a lease.
func (f *Folders) isFutile(record *Record) bool {
	ended := f.getEndedSlot(record.ID)
	return record.ID != 0 && ended.id == record.ID && ended.reason == endOrdered
}

// holdRecord reports whether a protected holder of one of record's folders now holds it.
func (f *Folders) holdRecord(record *Record, now time.Time) bool {
	if !record.MayBeHeld || f.isFutile(record) || now.Sub(record.offerTime) >= MaxProtection || f.heldBytes+record.ByteCount > maxHeldBytes {
		return false
	}
	own, ended := f.findHolder(record.ID), f.getEndedSlot(record.ID)
	for _, folder := range record.Folders {
		holder := f.findOtherHolder(folder, record.ID)
		// A record whose lease has expired would abort behind the next holder of that folder.
		if holder == nil || !holder.protectionEndTime.After(now) || ended.id == record.ID && ended.folder == folder || holder.isHeldBehind(own) {
			continue
		}
		if record.blocker = holder; own != nil {
			// The holder is not stalled, and its record will follow within a bounded time.
			own.record, own.protectionEndTime = record, own.grantTime.Add(min(own.Term, MaxProtection))
			f.updateDueTime(own.queue)
		}
		holder.queue.held, f.heldBytes = append(holder.queue.held, record), f.heldBytes+record.ByteCount
		f.updateDueTime(holder.queue)
		return true
	}
	return false
}

// isHeldBehind reports whether the record of l waits for other, which may be nil. One of such a cycle must abort in any order.
func (l *folderLease) isHeldBehind(other *folderLease) bool {
	for range maxChainLength {
		if l.record == nil || l.record.blocker == nil {
			return false
		}
		if l = l.record.blocker; l == other {
			return true
		}
	}
	return false
}

// admitRecord numbers record. It removes its own lease and those that it will abort, and appends them to formerHolders.
func (f *Folders) admitRecord(record *Record, formerHolders []*folderLease) []*folderLease {
	isFutile := f.isFutile(record)
	f.admittedCount += uint64(1 + record.ChainedCount)
	for _, folder := range record.Folders {
		f.lastWrites.setValue(folder, f.admittedCount)
		if holder := f.findOtherHolder(folder, record.ID); holder != nil && !isFutile {
			formerHolders = append(formerHolders, f.removeHolder(holder, endOrdered))
		}
	}
	own := f.findHolder(record.ID)
	if own == nil {
		return formerHolders
	}
	if !slices.Contains(record.Folders, own.Folder) {
		f.countReader(own)
	} else if f.readerCounts.getValue(own.Folder) > 0 {
		f.readerCounts.setValue(own.Folder, 0)
	}
	return append(formerHolders, f.removeHolder(own, endOrdered))
}

// offerHeldRecords releases the records of queue, or holds them at their other folders. It appends the leases that end to formerHolders.
func (f *Folders) offerHeldRecords(queue *folderQueue, formerHolders []*folderLease, now time.Time) []*folderLease {
	records := queue.held
	queue.held = nil
	for _, record := range records {
		if record.blocker, f.heldBytes = nil, f.heldBytes-record.ByteCount; !f.holdRecord(record, now) {
			f.effects.Released = append(f.effects.Released, record)
			formerHolders = f.admitRecord(record, formerHolders)
		}
	}
	return formerHolders
}
