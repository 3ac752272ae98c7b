package lease

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"
)

const testTerm = time.Second

// folderScript drives a Folders. A folder is a letter, and a lease is a number.
type folderScript struct {
	table *Folders
	now   time.Time
}

// runLine performs one of these, and describes the result:
//
//	request ID FOLDER [retry] [timeout=MS] [owner=N]
//	record ID FOLDERS
//	release ID [reader]
//	wait MS
func (s *folderScript) runLine(line string) string {
	var number int
	words, results := append(strings.Fields(line), ""), []string{}
	_, _ = fmt.Sscan(words[1], &number)
	switch id := ID(number); words[0] {
	case "request":
		request := FolderRequest{ID: id, Folder: FolderHash(words[2][0]), Term: testTerm, WaitEndTime: s.now, IsRetry: slices.Contains(words, "retry")}
		for _, word := range words {
			if _, err := fmt.Sscanf(word, "timeout=%d", &number); err == nil {
				request.Deadline = s.now.Add(time.Duration(number) * time.Millisecond)
			}
			_, _ = fmt.Sscanf(word, "owner=%d", &request.Owner)
		}
		answer := s.table.RequestLease(request, s.now)
		results = append(results, []string{"unleased", "waiting", "granted", "too late", "full"}[answer.State])
		if answer.Barrier != 0 {
			results[0] += fmt.Sprint(" after record ", answer.Barrier)
		}
	case "record":
		record := &Record{ID: id, MayBeHeld: true, Payload: id}
		for _, folder := range words[2] {
			record.Folders = append(record.Folders, FolderHash(folder))
		}
		results = append(results, map[bool]string{true: "admitted", false: "held"}[s.table.OfferRecord(record, s.now)])
	case "release":
		s.table.ReleaseLease(id, words[2] == "reader", s.now)
	case "wait":
		s.advanceTime(time.Duration(number) * time.Millisecond)
	}
	effects := s.table.TakeEffects()
	for _, record := range effects.Released {
		results = append(results, fmt.Sprint("released ", record.Payload))
	}
	for _, id := range effects.Woken {
		results = append(results, fmt.Sprint("woken ", id))
	}
	return strings.Join(results, ", ")
}

func (s *folderScript) advanceTime(duration time.Duration) {
	endTime := s.now.Add(duration)
	for due := s.table.GetDueTime(); !due.IsZero() && !due.After(endTime); due = s.table.GetDueTime() {
		s.now = due
		s.table.Advance(due)
	}
	s.now = endTime
}

func TestFolderTranscripts(t *testing.T) {
	for name, transcript := range map[string]string{
		"an inbound record follows the holder and precedes the next": `
			request 1 a -> granted
			request 2 a -> waiting
			record 0 ab -> held
			record 0 b -> admitted
			record 1 a -> admitted, released 0, woken 2
			request 2 a -> granted after record 3`,
		"copies share a lease, and late ones change nothing": `
			request 1 a -> granted
			request 1 a -> granted
			request 2 a -> waiting
			record 1 a -> admitted, woken 2
			request 1 a -> unleased
			record 1 a -> admitted
			request 2 a -> granted after record 1
			release 3 ->
			request 3 b -> unleased`,
		"a chain is appended in order": `
			request 1 a -> granted
			request 2 b -> granted
			record 2 ab -> held
			record 0 b -> held
			record 1 a -> admitted, released 2, released 0`,
		"a cycle is broken at once": `
			request 1 a -> granted
			request 2 b -> granted
			request 3 a -> waiting
			record 1 ab -> held
			record 2 ab -> admitted, released 1, woken 3`,
		"a stalled holder is passed after three mean holds": `
			request 1 a -> granted
			record 1 a -> admitted
			request 2 a -> granted after record 1
			request 3 a -> waiting
			record 0 a -> held
			wait 400 ->
			wait 50 -> released 0, woken 3
			record 2 a -> admitted
			request 3 a -> granted after record 2`,
		"an expired holder passes the next one": `
			request 1 a -> granted
			wait 500 ->
			request 2 a -> waiting
			wait 500 -> woken 2
			record 1 a -> admitted
			request 2 a -> unleased`,
		"a retry goes first, and absent waiters cost one term": `
			request 1 a -> granted
			request 2 a -> waiting
			request 3 a -> waiting
			request 4 a retry -> waiting
			wait 1 ->
			record 1 a -> admitted, woken 4
			wait 1000 -> woken 2, woken 3
			request 5 a -> granted after record 1`,
		"a waiter that would miss its deadline is refused": `
			request 1 a -> granted
			request 2 a -> waiting
			request 3 a timeout=70 -> waiting
			request 4 a -> waiting
			wait 40 ->
			record 1 a -> admitted, woken 2
			request 5 a timeout=100 -> too late
			record 2 a -> admitted, woken 3, woken 4
			request 3 a -> too late`,
		"readers share a folder until a retry writes": `
			request 1 a -> granted
			release 1 reader ->
			request 2 a -> granted
			record 2 b -> admitted
			request 3 a -> granted
			release 3 reader ->
			request 4 a -> granted
			request 5 a -> waiting
			release 4 reader -> woken 5
			request 5 a -> unleased
			request 6 a -> unleased
			request 7 a retry -> granted
			record 7 a -> admitted
			request 8 a -> granted after record 2`,
		"an owner leaves room for others": `
			request 1 a -> granted
			request 2 a -> waiting
			request 3 b -> granted
			request 4 c -> granted
			request 5 d -> granted
			request 6 e -> unleased
			request 7 a -> unleased
			request 8 e owner=1 -> granted`,
	} {
		script := folderScript{table: NewFolders(10), now: time.Unix(1, 0)}
		for line := range strings.Lines(strings.TrimSpace(transcript)) {
			command, expected, _ := strings.Cut(line, "->")
			if actual := script.runLine(command); actual != strings.TrimSpace(expected) {
				t.Errorf("%s: %s gave %q, expected %q", name, strings.TrimSpace(command), actual, strings.TrimSpace(expected))
			}
		}
	}
}

func TestEveryRecordIsAdmittedOnceAndEveryLeaseEnds(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		script, heldTimes := folderScript{table: NewFolders(12), now: time.Unix(1, 0)}, map[*Record]time.Time{}
		table, drawFolder := script.table, rapid.Map(rapid.IntRange(1, 4), func(number int) FolderHash { return FolderHash(number) })
		drawID, offeredCount := rapid.Map(rapid.IntRange(1, 12), func(number int) ID { return ID(number) }), uint64(0)
		checkEffects := func(t *rapid.T) {
			for _, record := range table.TakeEffects().Released {
				if heldTimes[record].IsZero() {
					t.Fatalf("record %+v is released, and was not held", record)
				}
				delete(heldTimes, record)
			}
			for record, heldTime := range heldTimes {
				if script.now.Sub(heldTime) > 2*MaxProtection {
					t.Fatalf("record %+v is held after %v", record, script.now.Sub(heldTime))
				}
			}
			for folder, queue := range table.queues {
				if queue.holder == nil || queue.holder.Folder != folder || table.due[queue.heapIndex] != queue {
					t.Fatalf("folder %d has the inconsistent queue %+v", folder, queue)
				}
			}
		}
		t.Repeat(map[string]func(*rapid.T){
			"": checkEffects,
			"request": func(t *rapid.T) {
				table.RequestLease(FolderRequest{ID: drawID.Draw(t, "id"), Folder: drawFolder.Draw(t, "folder"), Term: testTerm, WaitEndTime: script.now, IsRetry: rapid.Bool().Draw(t, "retry")}, script.now)
			},
			"record": func(t *rapid.T) {
				record := &Record{ID: drawID.Draw(t, "id"), Folders: rapid.SliceOfNDistinct(drawFolder, 0, 3, rapid.ID).Draw(t, "folders"), MayBeHeld: true, ByteCount: 1}
				if offeredCount++; !table.OfferRecord(record, script.now) {
					heldTimes[record] = script.now
				}
			},
			"release": func(t *rapid.T) { table.ReleaseLease(drawID.Draw(t, "id"), rapid.Bool().Draw(t, "reader"), script.now) },
			"wait": func(t *rapid.T) {
				script.advanceTime(time.Duration(rapid.IntRange(0, 400).Draw(t, "ms")) * time.Millisecond)
			},
		})
		script.advanceTime(time.Minute)
		if checkEffects(t); len(table.leases)+len(table.queues)+len(table.countsByOwner)+len(table.due)+table.heldBytes != 0 || table.GetAdmittedCount() != offeredCount {
			t.Fatalf("%d leases and %d queues remain, and %d of %d records are admitted", len(table.leases), len(table.queues), table.GetAdmittedCount(), offeredCount)
		}
	})
}

// BenchmarkFolderTransaction has the leader's work for the lease and the record of one transaction, beside 1,000 others.
func BenchmarkFolderTransaction(b *testing.B) {
	const concurrency = 1000
	table, now := NewFolders(1<<20), time.Unix(1, 0)
	for number := ID(1); b.Loop(); number++ {
		table.RequestLease(FolderRequest{ID: number, Folder: FolderHash(number), Term: testTerm}, now)
		if own := number - concurrency; number > concurrency {
			table.OfferRecord(&Record{ID: own, Folders: []FolderHash{FolderHash(own), FolderHash(own) << 32}, MayBeHeld: true}, now)
		}
		now = now.Add(time.Microsecond)
	}
}
