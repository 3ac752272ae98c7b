package rowstore

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/data/shard/store"
	"github.com/palisade-docs/quire/internal/data/shard/versionmap"
	"github.com/palisade-docs/quire/internal/testing/faultfs"
)

// countingFS counts the bytes that are written to and read from the files that it creates.
type countingFS struct {
	vfs.FS
	writtenBytes, readBytes atomic.Int64
	writebackDelay          time.Duration
}

type countingFile struct {
	vfs.File
	fs *countingFS
}

func (fs *countingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	return countingFile{file, fs}, err
}

func (f countingFile) WriteAt(data []byte, offset int64) (int, error) {
	f.fs.writtenBytes.Add(int64(len(data)))
	return f.File.WriteAt(data, offset)
}

func (f countingFile) ReadAt(data []byte, offset int64) (int, error) {
	f.fs.readBytes.Add(int64(len(data)))
	return f.File.ReadAt(data, offset)
}

func (f countingFile) SyncTo(length int64) (bool, error) {
	time.Sleep(f.fs.writebackDelay)
	return f.File.SyncTo(length)
}

type fixture struct {
	testing.TB
	*Store
	fs          *countingFS
	random      *rand.Rand
	encodedRuns []byte
	damage      atomic.Pointer[error]
}

func newFixture(t testing.TB, fs vfs.FS, options Options) *fixture {
	f := &fixture{TB: t, fs: &countingFS{FS: fs}, random: rand.New(rand.NewPCG(1, 0))}
	config := store.Config{FS: f.fs, Directory: t.TempDir(), OnFatal: func(err error) { t.Error(err) }, OnCorruption: func(err error) { f.damage.Store(&err) }}
	config.GetRowWeight = func(row object.Entry) uint64 { return uint64(row.Descriptor[len(row.Descriptor)-2]) }
	f.requireNoError(fs.MkdirAll(config.Directory, 0o700))
	f.openStore(config, options)
	t.Cleanup(func() { f.Close() })
	return f
}

func (f *fixture) openStore(config store.Config, options Options) {
	var err error
	f.Store, err = Open(config, options, f.encodedRuns)
	f.requireNoError(err)
}

func (f *fixture) requireNoError(err error) {
	if f.Helper(); err != nil {
		f.Fatal(err)
	}
}

func (f *fixture) finishCheckpoint(checkpoint *Checkpoint) {
	var err error
	f.encodedRuns, err = checkpoint.WriteRuns(f.Context())
	f.requireNoError(err)
	checkpoint.MarkDurable()
	checkpoint.Release()
}

func (f *fixture) sumFileBytes() (byteCount int64) {
	numbers, err := f.listFileNumbers()
	f.requireNoError(err)
	for _, number := range numbers {
		info, err := f.fs.Stat(f.getPath(number))
		f.requireNoError(err)
		byteCount += info.Size()
	}
	return byteCount
}

func (f *fixture) countRows(selection store.RowSelection) (rowCount int, err error) {
	err = f.ScanRows(selection, func(object.Entry) string {
		rowCount++
		return ""
	})
	return rowCount, err
}

// addCommits adds 13 rows in two folders for each version, whose time is that version. It returns their size.
func (f *fixture) addCommits(commitCount, folderCount int, afterCommit func()) (byteCount int64) {
	keys, rows := make([]string, 50*folderCount), make([]object.Entry, 13)
	for index := range keys {
		keys[index] = fmt.Sprintf("tenant%d/folder%05d/note%02d.txt", index/50%4, index/50, index%50)
	}
	randomBytes := make([]byte, 1<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(randomBytes)
	for version := range uint64(commitCount) {
		firstIndexes := [...]int{f.random.IntN(len(keys) - 7), f.random.IntN(len(keys) - 7)}
		for index := range rows {
			value := append(binary.AppendUvarint(rows[index].Descriptor[:0], version+1), randomBytes[f.random.IntN(len(randomBytes)-100):][:100]...)
			rows[index] = object.Entry{Key: keys[firstIndexes[index/7]+index%7], Version: version + 1, Descriptor: value}
			byteCount += int64(store.GetEntryBytes(rows[index]))
		}
		if err := f.AddRows(rows); err != nil {
			f.Fatal(err)
		}
		afterCommit()
	}
	return byteCount
}

type rowID struct {
	key     string
	version keyspace.Version
}

// model has the expected value of each row. The time of a row is a third of its version.
type model struct {
	*fixture
	rows    map[rowID]string
	version keyspace.Version
}

func (m *model) chooseKey() string {
	return fmt.Sprint(m.random.IntN(1+m.random.IntN(40))) + strings.Repeat("\x00", m.random.IntN(2))
}

func (m *model) chooseRange() keyspace.Range {
	first, second := m.chooseKey(), m.chooseKey()
	return keyspace.Range{Start: min(first, second), End: keyspace.GetSuccessor(max(first, second))}
}

func (m *model) chooseVersion() keyspace.Version { return 1 + m.random.Uint64N(m.version) }

func (m *model) addRandomRows() {
	m.version++
	var rows []object.Entry
	for range 1 + m.random.IntN(8) {
		id := rowID{m.chooseKey(), m.version}
		if m.random.IntN(8) == 0 {
			id.version = m.chooseVersion()
		}
		value := binary.AppendUvarint(binary.AppendUvarint(nil, id.version/3), m.random.Uint64())
		m.rows[id], rows = string(value), append(rows, object.Entry{Key: id.key, Version: id.version, Descriptor: value})
	}
	m.requireNoError(m.AddRows(rows))
}

func (m *model) eraseRandomRows() {
	keyRange, through := m.chooseRange(), []keyspace.Version{m.chooseVersion(), math.MaxUint64}[m.random.IntN(2)]
	m.EraseRows(versionmap.Map{}.Set(keyRange, through))
	maps.DeleteFunc(m.rows, func(id rowID, _ string) bool { return keyRange.Contains(id.key) && id.version <= through })
}

func (m *model) checkReads(selection store.RowSelection) {
	var expected, actual []rowID
	skipsKeys, timeMs, expectedVersion := m.random.IntN(2) == 0, m.chooseVersion()/3, keyspace.Version(math.MaxUint64)
	for id := range m.rows {
		if !selection.Range.Contains(id.key) {
			continue
		}
		if id.version/3 > timeMs {
			expectedVersion = min(expectedVersion, id.version)
		}
		if id.version > selection.After && id.version <= selection.Through && (id.key != selection.Range.Start || id.version > selection.StartAfter) {
			expected = append(expected, id)
		}
	}
	slices.SortFunc(expected, func(a, b rowID) int { return cmp.Or(cmp.Compare(a.key, b.key), cmp.Compare(a.version, b.version)) })
	if skipsKeys {
		expected = slices.CompactFunc(expected, func(a, b rowID) bool { return a.key == b.key })
	}
	m.requireNoError(m.ScanRows(selection, func(row object.Entry) string {
		id := rowID{strings.Clone(row.Key), row.Version}
		if actual = append(actual, id); m.rows[id] != string(row.Descriptor) {
			m.Fatalf("row %+v has the value %x, expected %x", id, row.Descriptor, m.rows[id])
		}
		if skipsKeys {
			return keyspace.GetSuccessor(row.Key)
		}
		return ""
	}))
	if !slices.Equal(actual, expected) {
		m.Fatalf("%+v with skipsKeys %t has the rows %v, expected %v", selection, skipsKeys, actual, expected)
	}
	if version, err := m.FindFirstVersion(selection.Range, timeMs); err != nil || version != expectedVersion {
		m.Fatalf("the first version of %v after time %d is %d (error %v), expected %d", selection.Range, timeMs, version, err, expectedVersion)
	}
}

func (m *model) checkSum(keyRange keyspace.Range) {
	after, through, minTimeMs := m.chooseVersion()>>m.random.IntN(10), 2*m.chooseVersion(), m.chooseVersion()/6
	var expected uint64
	for id, value := range m.rows {
		if keyRange.Contains(id.key) && id.version > after && id.version <= through && id.version/3 >= minTimeMs {
			expected += uint64(value[len(value)-2])
		}
	}
	if actual, err := m.SumWeights(keyRange, after, through, minTimeMs); err != nil || actual != expected {
		m.Fatalf("%v in (%d, %d] from time %d has the weight %d (error %v), expected %d", keyRange, after, through, minTimeMs, actual, err, expected)
	}
}

func (m *model) runSteps() {
	durableRows, capturedRows, checkpoint := maps.Clone(m.rows), maps.Clone(m.rows), m.OpenCheckpoint()
	for range 1000 {
		switch m.addRandomRows(); m.random.IntN(100) {
		case 0, 1:
			m.eraseRandomRows()
		case 2, 3, 4, 5, 6, 7:
			m.finishCheckpoint(checkpoint)
			durableRows, capturedRows, checkpoint = capturedRows, maps.Clone(m.rows), m.OpenCheckpoint()
		case 8:
			m.Close()
			m.openStore(m.config, m.options)
			m.rows, capturedRows, checkpoint = maps.Clone(durableRows), durableRows, m.OpenCheckpoint()
			m.checkReads(allRows)
		case 9:
			m.RetireFiles()
		}
		if m.random.IntN(4) == 0 {
			m.checkReads(store.RowSelection{Range: m.chooseRange(), After: m.chooseVersion() / 2, Through: 2 * m.chooseVersion(), StartAfter: m.chooseVersion()})
			m.checkSum(m.chooseRange())
		}
	}
}

func TestReadsMatchTheModelDuringMergesAndRestarts(t *testing.T) {
	for seed := range uint64(8) {
		m := &model{fixture: newFixture(t, vfs.NewMem(), Options{FlushBytes: 256 << seed, BlockBytes: 64, SectionBlockCount: 3}), rows: map[rowID]string{}}
		m.random = rand.New(rand.NewPCG(seed, 0))
		m.runSteps()
	}
}

func TestCostsDoNotGrowWithTheHistory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const commitCount = 20_000
		f := newFixture(t, vfs.Default, Options{FlushBytes: 1 << 20})
		rowBytes := f.addCommits(commitCount, 400, synctest.Wait)
		f.finishCheckpoint(f.OpenCheckpoint())
		if synctest.Wait(); f.fs.writtenBytes.Load() > rowBytes {
			t.Errorf("%d bytes of rows caused %d bytes of writes while they arrived", rowBytes, f.fs.writtenBytes.Load())
		}
		time.Sleep(2 * busyDuration)
		f.finishCheckpoint(f.OpenCheckpoint())
		if synctest.Wait(); f.fs.writtenBytes.Load() > 2*rowBytes || f.sumFileBytes() > rowBytes {
			t.Errorf("%d bytes of rows caused %d bytes of writes and take %d", rowBytes, f.fs.writtenBytes.Load(), f.sumFileBytes())
		}
		tenant := keyspace.NewPrefixRange("tenant1/")
		f.fs.readBytes.Store(0)
		version, err := f.FindFirstVersion(tenant, commitCount/2)
		f.requireNoError(err)
		rowCount, err := f.countRows(store.RowSelection{Range: tenant, After: commitCount - 20, Through: commitCount})
		if readBytes := f.fs.readBytes.Load(); err != nil || rowCount == 0 || version > commitCount || readBytes > rowBytes/32 {
			t.Errorf("version %d and %d recent rows took %d bytes of reads (error %v), expected at most %d", version, rowCount, readBytes, err, rowBytes/32)
		}
		f.fs.readBytes.Store(0)
		if weight, err := f.SumWeights(tenant, 0, commitCount*3/4, commitCount/4); err != nil || weight == 0 || f.fs.readBytes.Load() > rowBytes/32 {
			t.Errorf("the weight %d took %d bytes of reads (error %v), expected at most %d", weight, f.fs.readBytes.Load(), err, rowBytes/32)
		}
		if byteCount, splitKey := f.EstimateRows(tenant); int64(byteCount) < rowBytes/8 || int64(byteCount) > rowBytes/3 || !tenant.Contains(splitKey) {
			t.Errorf("a quarter of %d bytes is estimated at %d, with the split key %q", rowBytes, byteCount, splitKey)
		}
		f.EraseRows(versionmap.New(commitCount * 9 / 10))
		synctest.Wait()
		f.finishCheckpoint(f.OpenCheckpoint())
		if synctest.Wait(); f.sumFileBytes() > rowBytes/6 {
			t.Errorf("a tenth of %d bytes takes %d", rowBytes, f.sumFileBytes())
		}
	})
}

func TestCheckpointSharesAPacedFlush(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, vfs.NewMem(), Options{FlushBytes: 2 * unpacedBytes})
		rowBytes := f.addCommits(10_500, 400, synctest.Wait)
		if writtenBytes := f.fs.writtenBytes.Load(); writtenBytes < unpacedBytes || len(f.listRuns(isInFile)) > 0 {
			t.Fatalf("the flush wrote %d bytes without a delay, expected an unfinished file of over %d", writtenBytes, unpacedBytes)
		}
		if f.finishCheckpoint(f.OpenCheckpoint()); f.fs.writtenBytes.Load() > rowBytes {
			t.Errorf("%d bytes of rows caused %d bytes of writes", rowBytes, f.fs.writtenBytes.Load())
		}
		expectedCount, err := f.countRows(allRows)
		f.requireNoError(err)
		f.Close()
		f.openStore(f.config, f.options)
		if rowCount, err := f.countRows(allRows); err != nil || rowCount != expectedCount {
			t.Errorf("the checkpoint has %d rows (error %v), expected %d", rowCount, err, expectedCount)
		}
	})
}

// The rows arrive at 28 MB/s, as from 16,000 folder transactions per second.
func TestSlowWritebacksDoNotBlockAddRows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const commitCount, commitInterval = 48_000, time.Second / 16_000
		f := newFixture(t, vfs.NewMem(), Options{FlushBytes: 2 * unpacedBytes})
		f.fs.writebackDelay = 30 * time.Millisecond
		startTime := time.Now()
		f.addCommits(commitCount, 400, func() { time.Sleep(commitInterval) })
		if blockedDuration := time.Since(startTime) - commitCount*commitInterval; blockedDuration > 0 {
			t.Errorf("AddRows blocked for %v, expected 0s", blockedDuration)
		}
	})
}

func TestSortRowsMatchesCompareRows(t *testing.T) {
	random, parts := rand.New(rand.NewPCG(1, 0)), []string{"a", "\x00", "\x00\x00\x00\x00\x00\x00", "\xff", "long folder name/"}
	for rowCount := range 300 {
		var buffer rowBuffer
		for index := range uint64(rowCount) {
			var key strings.Builder
			for range 1 + random.IntN(5) {
				key.WriteString(parts[random.IntN(len(parts))])
			}
			buffer.addRow(object.Entry{Key: key.String(), Version: 1 + random.Uint64N(3)})
			buffer.sortKeys = append(buffer.sortKeys, index)
		}
		expected := slices.SortedFunc(slices.Values(buffer.sortKeys), buffer.compareRows)
		if buffer.sortRows(buffer.sortKeys, 0); !slices.EqualFunc(buffer.sortKeys, expected, func(sortKey, index uint64) bool { return sortKey&rowIndexMask == index }) {
			t.Fatalf("%d rows have the sort keys %x, expected the indexes %x", rowCount, buffer.sortKeys, expected)
		}
	}
}

func TestScrubReportsDamageUntilItEndsOrIsErased(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		device := &faultfs.Device{}
		f := newFixture(t, device.Mount(vfs.NewMem()), Options{})
		f.addCommits(200, 40, func() {})
		f.finishCheckpoint(f.OpenCheckpoint())
		f.Close()
		f.openStore(f.config, f.options)
		failFirstBlock := func(_ string, offset int64) bool { return offset == 0 }
		device.FailReads(failFirstBlock)
		time.Sleep(scrubInterval + time.Minute)
		damage := f.damage.Load()
		if _, err := f.countRows(allRows); !errors.Is(err, store.ErrCorrupt) || damage == nil || f.IsRepaired(*damage) {
			t.Fatalf("the scan returned %v and the scrub %v, expected lasting damage", err, damage)
		}
		if device.FailReads(nil); !f.IsRepaired(*damage) {
			t.Fatal("the readable block still counts as damaged")
		}
		device.FailReads(failFirstBlock)
		f.EraseRows(versionmap.Map{}.Set(keyspace.NewPrefixRange("tenant0/"), math.MaxUint64))
		if rowCount, err := f.countRows(allRows); err != nil || rowCount == 0 {
			t.Fatalf("the other tenants have %d rows (error %v)", rowCount, err)
		}
	})
}

// BenchmarkAddRows needs -benchtime 800000x for 10 million rows.
func BenchmarkAddRows(b *testing.B) {
	f := newFixture(b, vfs.Default, Options{})
	rowBytes := f.addCommits(b.N, 40_000, func() {})
	f.finishCheckpoint(f.OpenCheckpoint())
	b.ReportMetric(float64(rowBytes)/float64(b.N), "row-B/op")
	b.ReportMetric(float64(f.fs.writtenBytes.Load())/float64(b.N), "written-B/op")
}
