package lease

import (
	"testing"
	"time"
)

func newScript(capacity int) *folderScript {
	return &folderScript{table: NewFolders(capacity), now: time.Unix(1, 0)}
}

// requestLease has no deadline if timeout is 0. Its caller keeps waiting.
func (s *folderScript) requestLease(id ID, folder FolderHash, timeout time.Duration) FolderState {
	request := FolderRequest{ID: id, Folder: folder, Term: testTerm, WaitEndTime: s.now.Add(time.Hour)}
	if timeout != 0 {
		request.Deadline = s.now.Add(timeout)
	}
	return s.table.RequestLease(request, s.now).State
}

func (s *folderScript) commitHolder(folder FolderHash) {
	s.table.OfferRecord(&Record{ID: s.table.queues[folder].holder.ID, Folders: []FolderHash{folder}}, s.now)
}

func TestOverloadedFolderKeepsItsSerialRate(t *testing.T) {
	const holdDuration, callerTimeout, arrivalCount = 20 * time.Millisecond, 200 * time.Millisecond, 5000
	script, commitCount, lateCount := newScript(1<<20), 0, 0
	for id := ID(1); id <= arrivalCount || len(script.table.queues) > 0; id++ {
		if id <= arrivalCount {
			script.requestLease(id, 1, callerTimeout)
		}
		script.advanceTime(time.Millisecond)
		if queue := script.table.queues[1]; queue != nil && script.now.Sub(queue.holder.grantTime) >= holdDuration {
			if commitCount++; script.now.After(queue.holder.Deadline) {
				lateCount++
			}
			script.commitHolder(1)
		}
	}
	if serialCount := int(arrivalCount * time.Millisecond / holdDuration); commitCount < serialCount || lateCount > 1 {
		t.Errorf("%d of %d possible transactions committed, %d after their deadline", commitCount, serialCount, lateCount)
	}
}

func TestOneSlowHolderRefusesNoWaiter(t *testing.T) {
	script := newScript(1000)
	for id := range ID(21) {
		script.requestLease(1+id, 1, 0)
	}
	script.advanceTime(900 * time.Millisecond)
	script.commitHolder(1)
	if state := script.requestLease(100, 1, 10*time.Second); state != FolderWaiting {
		t.Errorf("a request behind 20 others with a timeout of 10 s has state %d, expected FolderWaiting", state)
	}
}

func TestShortQueueOfSlowHoldersRefusesNoWaiter(t *testing.T) {
	script := newScript(1000)
	for id := range ID(80) {
		script.requestLease(1+id, 1, 0)
	}
	for range 40 {
		script.advanceTime(300 * time.Millisecond)
		script.commitHolder(1)
	}
	if long, short := script.requestLease(100, 1, 7*time.Second), script.requestLease(101, 1, 3*time.Second); long != FolderWaiting || short != FolderTooLate {
		t.Errorf("behind 40 others, the timeouts of 7 s and 3 s give the states %d and %d, expected FolderWaiting and FolderTooLate", long, short)
	}
}

func TestFullQueueRefusesOnlyItsOwnFolder(t *testing.T) {
	script := newScript(1 << 20)
	for id := range ID(1 + MaxFolderWaiterCount) {
		if state := script.requestLease(1+id, 1, 0); state != FolderWaiting && state != FolderGranted {
			t.Fatalf("request %d has state %d, expected a position in the queue", 1+id, state)
		}
	}
	if own, other := script.requestLease(10_000, 1, 0), script.requestLease(10_001, 2, 0); own != FolderQueueFull || other != FolderGranted {
		t.Errorf("the full and the idle folder give the states %d and %d, expected FolderQueueFull and FolderGranted", own, other)
	}
}

func TestLeasesOfAllOwnersFitTheCapacity(t *testing.T) {
	const capacity = 100
	script := newScript(capacity)
	for id := range ID(10 * capacity) {
		script.table.RequestLease(FolderRequest{ID: 1 + id, Folder: FolderHash(id % 7), Owner: uint64(id), Term: time.Hour}, script.now)
	}
	if count := len(script.table.leases); count != capacity {
		t.Errorf("the table has %d leases, expected %d", count, capacity)
	}
	if script.advanceTime(MaxFolderTerm); len(script.table.leases) > 0 {
		t.Errorf("%d leases remain after MaxFolderTerm, expected none", len(script.table.leases))
	}
}

func TestHeldRecordsFitTheirByteLimit(t *testing.T) {
	const recordBytes = 64 << 10
	script, heldCount := newScript(10), 0
	script.requestLease(1, 1, 0)
	for heldCount < 1000 && !script.table.OfferRecord(&Record{Folders: []FolderHash{1}, MayBeHeld: true, ByteCount: recordBytes}, script.now) {
		heldCount++
	}
	if heldCount != maxHeldBytes/recordBytes {
		t.Errorf("%d records of %d bytes were held, expected %d", heldCount, recordBytes, maxHeldBytes/recordBytes)
	}
}

func TestExpiredAndAbandonedLeasesDoNotShareAFolder(t *testing.T) {
	const lastID = 2*sharedLeaseCount + 1
	script := newScript(100)
	for id := range ID(lastID) {
		script.requestLease(1+id, 1, 0)
	}
	script.advanceTime(sharedLeaseCount * testTerm)
	for id := ID(sharedLeaseCount + 1); id < lastID; id++ {
		script.table.ReleaseLease(id, false, script.now)
	}
	if state := script.requestLease(lastID, 1, 0); state != FolderGranted {
		t.Errorf("the last request has state %d, expected FolderGranted", state)
	}
}
