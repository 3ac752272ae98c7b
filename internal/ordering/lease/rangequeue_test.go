package lease

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/palisade-docs/quire/internal/base/keyspace"
)

// parseKeys returns one range for each letter of keys.
func parseKeys(keys string) keyspace.RangeSet {
	var ranges []keyspace.Range
	for _, key := range strings.Trim(keys, "-") {
		ranges = append(ranges, keyspace.NewPrefixRange(string(key)))
	}
	return keyspace.NewRangeSet(ranges...)
}

// runTranscript applies the event on each line, and compares its effects with the text after the colon. The events are
// "KIND ID PROTECTED WRITES", "append ID WRITES", "end ID", "renew ID" and "sleep MILLISECONDS". Every term is MaxTerm.
func runTranscript(t *testing.T, transcript string) {
	var queue RangeQueue
	now := time.Unix(0, 0)
	for line := range strings.Lines(strings.TrimSpace(transcript)) {
		event, expected, _ := strings.Cut(line, ":")
		fields, actual := strings.Fields(event), ""
		number, _ := strconv.Atoi(fields[1])
		switch id := ID(number); fields[0] {
		case "append":
			if gate := queue.BuildGate(); gate.AdmitRecord(id, strings.SplitSeq(fields[2], "")) {
				queue.EndLease(id, now)
			} else {
				actual = "blocked"
			}
		case "end":
			queue.EndLease(id, now)
		case "renew":
			queue.RenewLease(id, now)
		case "sleep":
			now = now.Add(time.Duration(number) * time.Millisecond)
		default:
			queue.AddRequest(RangeRequest{
				ID: id, Kind: map[string]Kind{"short": KindShort, "long": KindLong}[fields[0]], IsGuarded: fields[0] == "guarded",
				Protected: parseKeys(fields[2]), Writes: parseKeys(fields[3]), Term: MaxTerm,
			}, now)
		}
		effects := queue.Advance(now)
		for index, ids := range [][]ID{effects.Ended, effects.Granted} {
			if len(ids) > 0 {
				actual += fmt.Sprint([]string{" ended ", " granted "}[index], ids)
			}
		}
		if effects.HasGroup {
			actual += " as a group"
		}
		if strings.TrimSpace(actual) != strings.TrimSpace(expected) {
			t.Fatalf("event %q has the effects %q, expected %q", strings.TrimSpace(event), actual, expected)
		}
	}
}

func TestTranscripts(t *testing.T) {
	for name, transcript := range map[string]string{
		"a lease blocks only the writers of its ranges": `
			short 1 ab a: granted [1]
			append 0 c:
			append 0 cb: blocked
			record 2 - cb:
			append 1 a: ended [1] granted [2]
			append 2 cb: ended [2]`,
		"readers share a range, and do not pass a waiting writer": `
			short 1 a x: granted [1]
			short 2 a y: granted [2]
			short 3 a a:
			short 4 a z:
			end 1: ended [1]
			end 2: ended [2] granted [3]`,
		"a spanning write waits for one holder of each range": `
			long 1 a a: granted [1]
			long 2 b b: granted [2]
			long 3 a a:
			record 4 - ab:
			end 1: ended [1]
			end 2: ended [2] granted [4]
			append 4 ab: ended [4] granted [3]`,
		"a short request passes a waiter that a long lease blocks": `
			long 1 a a: granted [1]
			long 2 ab ab:
			long 3 b b:
			short 4 b b: granted [4]
			end 1: ended [1]
			short 5 a a:
			end 4: ended [4] granted [2]`,
		"blocked writers get a cooldown after a long hold": `
			long 1 a a: granted [1]
			long 2 a a:
			record 3 - a:
			sleep 4000:
			end 1: ended [1] granted [3]
			append 3 a: ended [3]
			sleep 499:
			append 0 a:
			sleep 1: granted [2]`,
		"the first waiter does not wait for the cooldown in its favor": `
			long 1 a a: granted [1]
			record 2 - a:
			sleep 4000:
			end 1: ended [1] granted [2]`,
		"only guarded waiters of one grant form a group": `
			guarded 1 - a: granted [1]
			guarded 2 - a:
			record 3 - a:
			guarded 4 - ab:
			guarded 5 b a:
			append 1 a: ended [1] granted [2 4] as a group
			guarded 6 - a:
			append 0 a: blocked
			append 4 ab: ended [4]
			append 2 a: ended [2] granted [3]`,
		"holders that write into each other do not deadlock": `
			short 1 a a: granted [1]
			short 2 b b: granted [2]
			append 1 b: blocked
			record 1 - b:
			append 2 a: blocked
			record 2 - a: granted [1]
			append 1 b: ended [1] granted [2]`,
		"a lease ends with a missed renewal or at MaxHold": `
			long 1 a a: granted [1]
			long 2 b b: granted [2]
			sleep 7900:
			renew 1:
			sleep 7900: ended [2]
			renew 1:
			sleep 7900:
			renew 1:
			sleep 6299:
			sleep 1: ended [1]`,
	} {
		t.Run(name, func(t *testing.T) { runTranscript(t, transcript) })
	}
}

// Each of clientCount clients repeats random requests, so every request has competitors throughout its wait.
func TestGrantsAreExclusiveAndNobodyStarves(t *testing.T) {
	const clientCount, stepCount, maxOvertakeCount = 12, 2000, 40 * 12
	for seed := range uint64(50) {
		random, now := rand.New(rand.NewPCG(seed, 0)), time.Unix(0, 0)
		drawKeys := func() keyspace.RangeSet {
			return parseKeys(string([]rune{'a' + random.Int32N(6), 'a' + random.Int32N(6), 'a' + random.Int32N(6)}[:random.IntN(4)]))
		}
		var queue RangeQueue
		var holders []RangeRequest
		waiters := map[ID]RangeRequest{}
		for id := ID(1); id <= stepCount; now = now.Add(200 * time.Millisecond) {
			switch {
			case len(holders)+len(waiters) < clientCount:
				waiters[id] = RangeRequest{ID: id, Kind: Kind(random.IntN(3)), Protected: drawKeys(), Writes: drawKeys(), IsGuarded: random.IntN(2) == 0, Term: time.Hour}
				queue.AddRequest(waiters[id], now)
				id++
			case len(holders) > 0:
				queue.EndLease(holders[random.IntN(len(holders))].ID, now)
			case len(queue.cooling) == 0:
				t.Fatalf("seed %d: all %d requests wait", seed, clientCount)
			}
			effects := queue.Advance(now)
			holders = slices.DeleteFunc(holders, func(holder RangeRequest) bool { return slices.Contains(effects.Ended, holder.ID) })
			for _, grantedID := range effects.Granted {
				granted := waiters[grantedID]
				for _, holder := range holders {
					isGroup := effects.HasGroup && slices.Contains(effects.Granted, holder.ID) && holder.IsGuarded && granted.IsGuarded
					if granted.hasDependency(&holder) || granted.conflictsWith(&holder) && !isGroup {
						t.Fatalf("seed %d: %+v was granted beside %+v", seed, granted, holder)
					}
				}
				holders = append(holders, granted)
				delete(waiters, grantedID)
			}
			if starved, isWaiting := waiters[id-maxOvertakeCount]; isWaiting {
				t.Fatalf("seed %d: %+v still waits after %d later requests", seed, starved, maxOvertakeCount)
			}
		}
	}
}

func TestSummaryCoversItsRangesAndNoOtherTenant(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, rangeCount := range []int{1, MaxRangeCount + 1, 20_000} {
		var ranges []keyspace.Range
		for range rangeCount {
			ranges = append(ranges, keyspace.NewPrefixRange(fmt.Sprintf("%s/%d/%d/", []string{"acme", "archive"}[random.IntN(2)], random.IntN(2000), random.IntN(100))))
		}
		set := keyspace.NewRangeSet(ranges...)
		if summary := SummarizeRanges(set); len(summary) > MaxRangeCount || !summary.CoversSet(set) || summary.Contains("alpha/") {
			t.Errorf("the summary of %d ranges is %v", rangeCount, summary)
		}
	}
}

func TestExtendedWritesCoverNoTombstoneOfAnotherTenant(t *testing.T) {
	var queue RangeQueue
	var written keyspace.RangeSet
	for attempt := range 2 {
		keys := []string{keyspace.FolderTombstonePrefix + "globex/a/", keyspace.FormatPrefixTombstone("globex/a/")}
		for index := range MaxRangeCount - len(keys) {
			keys = append(keys, fmt.Sprintf("globex/%d-%d", attempt, index))
		}
		var writes keyspace.RangeSet
		for _, key := range keys {
			writes = writes.Union(keyspace.RangeSet{{Start: key, End: keyspace.GetSuccessor(key)}})
		}
		written = written.Union(writes)
		queue.AddRequest(RangeRequest{ID: 1, Writes: writes, Term: DefaultTerm}, time.Time{})
	}
	writes := queue.leases[1].Writes
	if !writes.CoversSet(written) {
		t.Error("the lease lacks some of its writes")
	}
	for _, tenant := range []string{"acme/", "zeta/"} {
		for _, key := range []string{keyspace.FolderTombstonePrefix + tenant, keyspace.FormatPrefixTombstone(tenant), keyspace.FormatEpochTombstone(1)} {
			if writes.Contains(key) {
				t.Errorf("the writes of the lease cover %q", key)
			}
		}
	}
}
