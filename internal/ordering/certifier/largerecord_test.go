package certifier

import (
	"context"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
)

// largeRecordShape is a record that commits although newerWrites, in commits of writesPerCommit keys,
// follow its snapshot. It has half of readPrefixes, since a range counts as two reads.
type largeRecordShape struct {
	name                              string
	readKeys, readPrefixes, writeKeys keyPattern
	newerWrites                       keyPattern
	writesPerCommit                   int
}

// keyPattern yields count keys. Its format takes the index times stride modulo period, and the quotient.
type keyPattern struct {
	format                string
	count, stride, period int
}

func (p keyPattern) generateKeys() []string {
	keys := make([]string, p.count)
	for index := range keys {
		if number := index * max(p.stride, 1); p.period == 0 {
			keys[index] = fmt.Sprintf(p.format, number)
		} else {
			keys[index] = fmt.Sprintf(p.format, number%p.period, number/p.period)
		}
	}
	return keys
}

func listLargeRecordShapes() []largeRecordShape {
	const readCount, writeCount = keyspace.MaxReadCount, keyspace.MaxWriteCount
	longPrefix := strings.Repeat("x", 990)
	flat, nested := keyPattern{format: "tenant/folder/%06d.a", count: readCount}, keyPattern{format: "tenant/%06d/a", count: readCount}
	sparse, dense := keyPattern{format: "tenant/folder/%06d.c", count: 250, stride: 1000}, keyPattern{format: "tenant/folder/%06d.c", count: readCount}
	busy := keyPattern{format: "tenant/%06d/c%04d", count: 2_000_000, period: 5000}
	return []largeRecordShape{
		{name: "keys/few-writes", readKeys: flat, newerWrites: sparse, writesPerCommit: 1},
		{name: "ranges/few-writes", readPrefixes: flat, newerWrites: sparse, writesPerCommit: 1},
		{name: "keys/interleaved-writes", readKeys: flat, newerWrites: dense, writesPerCommit: 100},
		{name: "ranges/interleaved-writes", readPrefixes: flat, newerWrites: dense, writesPerCommit: 100},
		{name: "keys/busy-folders", readKeys: nested, newerWrites: busy, writesPerCommit: 100},
		{name: "ranges/busy-folders", readPrefixes: nested, newerWrites: busy, writesPerCommit: 100},
		{name: "keys/long", readKeys: keyPattern{format: longPrefix + "/%06d", count: readCount}, newerWrites: sparse, writesPerCommit: 1},
		{name: "writes/one-folder", writeKeys: keyPattern{format: flat.format, count: writeCount}},
		{name: "writes/tree", writeKeys: keyPattern{format: "tenant/%04d/file-%03d", count: writeCount, period: 2000}},
		{name: "writes/folder-each", writeKeys: keyPattern{format: nested.format, count: writeCount}},
		{name: "writes/deep", writeKeys: keyPattern{format: "%06d" + strings.Repeat("/d", 16), count: writeCount}},
		{name: "writes/long", writeKeys: keyPattern{format: longPrefix + "/%06d/a", count: writeCount}},
		{name: "writes/few-deep", writeKeys: keyPattern{format: "%06d" + strings.Repeat("/d", 16), count: maxInlineKeyCount}},
		{
			name: "all-limits", readPrefixes: keyPattern{format: longPrefix + "/%06d.a", count: readCount},
			writeKeys: keyPattern{format: longPrefix + "/%06d/a", count: writeCount},
		},
		{
			name: "largest-inline", readKeys: keyPattern{format: nested.format, count: maxInlineReadCount},
			writeKeys:   keyPattern{format: "%06d" + strings.Repeat("/d", 16), count: maxInlineFolderCount / 16},
			newerWrites: keyPattern{format: busy.format, count: 1000 * maxInlineReadCount, period: maxInlineReadCount}, writesPerCommit: 100,
		},
	}
}

func (s largeRecordShape) buildRecord() Record {
	record := newGeneratedRecord(keyspace.InitialVersion, 0)
	record.ReadKeys, record.WriteKeys = sortDistinct(s.readKeys.generateKeys()), sortDistinct(s.writeKeys.generateKeys())
	for _, prefix := range s.readPrefixes.generateKeys()[:s.readPrefixes.count/2] {
		record.ReadRanges = append(record.ReadRanges, keyspace.NewPrefixRange(prefix))
	}
	return record
}

func (s largeRecordShape) encodeNewerWrites() []byte {
	var records []Record
	for keys := range slices.Chunk(s.newerWrites.generateKeys(), max(s.writesPerCommit, 1)) {
		record := newGeneratedRecord(keyspace.InitialVersion, uint64(1+len(records)))
		record.WriteKeys = sortDistinct(keys)
		records = append(records, record)
	}
	return encodeRecords(0, records...)
}

// applyBesideTraffic prechecks and applies body, and waits until its writes are inserted. Meanwhile it
// commits a small record every millisecond. It returns the longest call of Apply.
func (v *testVoter) applyBesideTraffic(body []byte) (maxDuration time.Duration) {
	applyEntry := func(entry []byte) {
		startTime := time.Now()
		requireEqual(v.t, "status", v.applyNext(entry).Outcomes[0].Status, StatusCommitted)
		maxDuration = max(maxDuration, time.Since(startTime))
	}
	runBesideTraffic := func(task func()) {
		var isDone atomic.Bool
		go func() { task(); isDone.Store(true) }()
		for ; !isDone.Load(); time.Sleep(time.Millisecond) {
			small := newGeneratedRecord(v.GetVersion(), 1<<32)
			small.WriteKeys = []string{fmt.Sprintf("tenant/folder/%06d.d", v.GetVersion()*7919%keyspace.MaxReadCount)}
			applyEntry(encodeRecords(0, small))
		}
	}
	runBesideTraffic(func() { body = v.precheckBatch(body) })
	applyEntry(StampEntry(EntryTime{}, body))
	runBesideTraffic(func() { v.history.drainDeferred(context.Background()) })
	return maxDuration
}

func (v *testVoter) precheckBatch(body []byte) (checked []byte) {
	requireNoError(v.t, v.PrecheckBatch(context.Background(), body, func(body []byte) error { checked = body; return nil }))
	return checked
}

func encodeBatchBody(record Record) []byte {
	return EncodeRuns(Run{Records: [][]byte{AppendRecord(nil, &record)}})
}

// generateSparseKeys returns up to count keys, of which those with the same suffix can collide.
func generateSparseKeys(random *rand.Rand, count int, suffix string) []string {
	keys := make([]string, count)
	for index := range keys {
		keys[index] = fmt.Sprintf("%s%05d%s", generateKey(random), random.IntN(3000), suffix)
	}
	return sortDistinct(keys)
}

func generateRecordOfAnySize(random *rand.Rand, version uint64) Record {
	generateCount := func() int {
		return random.IntN([]int{4, 4, 3 * maxInlineReadCount, 2 * maxInlineKeyCount}[random.IntN(4)])
	}
	record := newGeneratedRecord(version-random.Uint64N(min(version, 6)), random.Uint64())
	record.WriteKeys = generateSparseKeys(random, generateCount(), "-a-common-tail")
	record.ReadKeys = generateSparseKeys(random, generateCount(), "-a-common-tail")
	readPercent := 50 * random.IntN(3)
	record.ReadKeys = sortDistinct(append(record.ReadKeys, slices.DeleteFunc(slices.Clone(record.WriteKeys), func(string) bool { return random.IntN(100) >= readPercent })...))
	for _, prefix := range generateSparseKeys(random, generateCount(), "") {
		record.ReadRanges = append(record.ReadRanges, keyspace.NewPrefixRange(prefix))
	}
	record.ReadRanges = keyspace.NewRangeSet(record.ReadRanges...)
	return record
}

// The second voter never inserts in the background, and both must decide like a brute-force check.
func TestLargeRecordsMatchBruteForce(t *testing.T) {
	settings := newShortSettings()
	leader, deferring, random := newTestVoter(t, settings), newTestVoter(t, settings), rand.New(rand.NewPCG(1, 2))
	deferring.tasks.Stop()
	var commits []Record // indexed by version - 2
	countByReason := map[Reason]int{}
	decideRecord := func(record Record, body []byte) {
		entry := StampEntry(EntryTime{ElapsedMs: 10}, body)
		result := leader.applyNext(entry)
		if other := deferring.applyNext(entry); !reflect.DeepEqual(result, other) {
			t.Fatalf("the voters decided %+v and %+v", result, other)
		}
		outcome, hasConflict, isConflictNamed := result.Outcomes[0], false, false
		for _, commit := range commits[record.Snapshot-1:] {
			for _, key := range commit.WriteKeys {
				if _, isRead := slices.BinarySearch(record.ReadKeys, key); isRead || keyspace.RangeSet(record.ReadRanges).Contains(key) {
					hasConflict, isConflictNamed = true, isConflictNamed || key == outcome.ConflictKey || outcome.ConflictRange.Contains(key)
				}
			}
		}
		if hasConflict != isConflictNamed || hasConflict == (outcome.Status == StatusCommitted) {
			t.Fatalf("the outcome is %+v, expected hasConflict = %t", outcome, hasConflict)
		}
		if countByReason[outcome.Reason]++; !hasConflict {
			commits = append(commits, record)
		}
	}
	for range 150 {
		record := generateRecordOfAnySize(random, leader.GetVersion())
		body := encodeBatchBody(record)
		if random.IntN(4) > 0 {
			body = leader.precheckBatch(body)
		}
		// This record is decided between the precheck and the decision. It may read the latest commit.
		between := generateRecordOfAnySize(random, leader.GetVersion())
		if random.IntN(3) == 0 && len(commits) > 0 {
			latest := commits[len(commits)-1].WriteKeys
			index := random.IntN(len(latest) + 1)
			between.ReadKeys, between.ReadRanges = latest[index:min(index+1, len(latest))], nil
			between.WriteKeys = record.ReadKeys[max(len(record.ReadKeys)-1, 0):]
		}
		decideRecord(between, encodeBatchBody(between))
		decideRecord(record, body)
	}
	if min(countByReason[ReasonNone], countByReason[ReasonConflict]) < 50 {
		t.Fatalf("the counts by reason are %v, expected many commits and many conflicts", countByReason)
	}
}

// This test counts the queries whose duration BenchmarkLargeRecord measures.
func TestSerialCheckOfALargeReadSetFollowsTheNewerWrites(t *testing.T) {
	for _, shape := range listLargeRecordShapes()[:4] {
		voter, body := newTestVoter(t, nil), encodeBatchBody(shape.buildRecord())
		voter.applyNext(shape.encodeNewerWrites())
		body = voter.precheckBatch(body)
		voter.commitWrite("tenant/folder/123456.d")
		batch, err := DecodeEntry(StampEntry(EntryTime{}, body))
		requireNoError(t, err)
		var record decodedRecord
		record.decode(batch.Records[0])
		requireEqual(t, "expanded key bytes of "+shape.name, len(record.keyBytes), 0)
		requireEqual(t, "precheck of "+shape.name, record.precheck, precheck{cleanVersion: voter.GetVersion() - 1})
		queryCount := 0
		record.large.findConflict(0, 0, func(start, end []byte, _ uint64) bool {
			queryCount++
			return voter.history.isIndexedRangeWritten(start, end, record.precheck.cleanVersion)
		})
		if queryCount > 40 {
			t.Errorf("%s needs %d queries for one newer write, expected at most 40", shape.name, queryCount)
		}
		requireEqual(t, "status of "+shape.name, voter.applyNext(StampEntry(EntryTime{}, body)).Outcomes[0].Status, StatusCommitted)
	}
}

func TestDeferredCommitsAreBounded(t *testing.T) {
	voter := newTestVoter(t, nil)
	voter.tasks.Stop()
	for index := range maxDeferredCount + 2 {
		record := newGeneratedRecord(voter.GetVersion(), 0)
		record.WriteKeys = keyPattern{format: fmt.Sprintf("%d/%%06d", index), count: maxInlineKeyCount + 1}.generateKeys()
		voter.applyRecord(record)
		requireEqual(t, "deferred count", len(voter.history.deferred), min(index+1, maxDeferredCount))
	}
	for index := range uint64(maxDeferredCount + 2) {
		reader := newGeneratedRecord(keyspace.InitialVersion, 1+index)
		reader.ReadRanges = []keyspace.Range{keyspace.NewPrefixRange(fmt.Sprint(index, "/002048"))}
		requireEqual(t, "reason", voter.applyRecord(reader).Reason, ReasonConflict)
	}
}

func TestOnlyBulkRecordsWaitForEachOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		voter := newTestVoter(t, nil)
		precheckReads := func(readCount int, propose func([]byte) error) error {
			shape := largeRecordShape{readKeys: keyPattern{format: "%06d", count: readCount}}
			return voter.PrecheckBatch(t.Context(), encodeBatchBody(shape.buildRecord()), propose)
		}
		acceptBody := func([]byte) error { return nil }
		requireNoError(t, precheckReads(maxInlineKeyCount+1, func([]byte) error {
			requireCode(t, precheckReads(maxInlineKeyCount+1, acceptBody), errcode.Overloaded)
			return precheckReads(maxInlineKeyCount, acceptBody)
		}))
		requireNoError(t, precheckReads(maxInlineKeyCount+1, acceptBody))
	})
}

// BenchmarkLargeRecord reports for how long one record at the limits delays other commits.
func BenchmarkLargeRecord(b *testing.B) {
	for _, shape := range listLargeRecordShapes() {
		b.Run(shape.name, func(b *testing.B) {
			newerWrites, body := shape.encodeNewerWrites(), encodeBatchBody(shape.buildRecord())
			var delays []time.Duration
			var total time.Duration
			for b.Loop() {
				voter := openTestVoter(b, vfs.NewMem(), nil)
				voter.applyNext(newerWrites)
				startTime := time.Now()
				delays = append(delays, voter.applyBesideTraffic(body))
				total += time.Since(startTime)
				requireNoError(b, voter.Close())
			}
			slices.Sort(delays)
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(delays[len(delays)/2].Seconds()*1000, "median-delay-ms")
			b.ReportMetric(slices.Max(delays).Seconds()*1000, "max-delay-ms")
			b.ReportMetric(total.Seconds()*1000/float64(len(delays)), "total-ms")
		})
	}
}
