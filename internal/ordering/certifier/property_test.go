package certifier

import (
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/ordering/certifier/certifierpb"
)

// loggedEntry is an entry and its effect on a voter that never restarts.
type loggedEntry struct {
	entry  []byte
	result *Result
	marks  *topologypb.Watermarks
}

// simulation generates a log, applies it to a reference voter and checks that against the model.
type simulation struct {
	t                 testingT
	random            *rand.Rand
	settings          *topologypb.Settings
	canChangeSettings bool
	model             *model
	reference         *testVoter
	log               []loggedEntry
}

func newSimulation(t *rapid.T, canChangeSettings bool) *simulation {
	random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
	s := &simulation{t: t, random: random, settings: generateSettings(random), canChangeSettings: canChangeSettings, model: newModel()}
	s.reference = openTestVoter(t, vfs.NewMem(), s.settings)
	t.Cleanup(func() { requireNoError(t, s.reference.Close()) })
	return s
}

// applyEntry leaves gaps between indexes, like Raft's own entries.
func (s *simulation) applyEntry(entry []byte) loggedEntry {
	previous := s.reference.GetWatermarks()
	logged := loggedEntry{entry: entry, result: s.reference.applyAt(previous.LogIndex+1+s.random.Uint64N(2), entry)}
	logged.marks = s.reference.GetWatermarks()
	s.log = append(s.log, logged)
	s.checkWatermarks(previous, logged.marks)
	return logged
}

func (s *simulation) extendLog() {
	elapsedMs := s.random.Uint64N(1 << s.random.IntN(13))
	if s.random.IntN(3) == 0 {
		s.applyEntry(encodeCommand(elapsedMs, generateCommand(s.random, s.reference.GetWatermarks(), s.reference.GetMap().Epoch, s.canChangeSettings)))
		return
	}
	// The tick reveals the floors under which the batch is decided.
	marks := s.applyEntry(encodeCommand(elapsedMs, &certifierpb.Tick{})).marks
	records := make([]Record, s.random.IntN(5)+decodeAheadCount*(s.random.IntN(30)/29))
	for index := range records {
		records[index] = s.model.generateRecord(s.random)
	}
	result := s.applyEntry(encodeRecords(0, records...)).result
	for index, record := range records {
		s.model.checkRecord(s.t, record, marks, result.Outcomes[index])
	}
	requireEqual(s.t, "Result.Version", result.Version, s.model.version)
	requireEqual(s.t, "published version", s.reference.listener.version, s.model.version)
}

func listWatermarks(m *topologypb.Watermarks) []uint64 {
	return []uint64{m.Version, m.LogTimeMs, m.ConflictFloor, m.ReadFloor, m.FeedFloor, m.BundleFloor, m.LeaseFloor, m.OutcomeFloor, m.JournalFloor}
}

func (s *simulation) checkWatermarks(previous, marks *topologypb.Watermarks) {
	for index, value := range listWatermarks(marks) {
		if value < listWatermarks(previous)[index] {
			s.t.Fatalf("watermarks fell from %v to %v", previous, marks)
		}
	}
	if max(marks.ReadFloor, marks.OutcomeFloor) > marks.ConflictFloor || max(marks.ConflictFloor, marks.FeedFloor, marks.JournalFloor) > marks.Version {
		s.t.Fatalf("watermarks %v are out of order", marks)
	}
	if marks.BundleFloor != previous.BundleFloor && !slices.ContainsFunc(s.log, func(past loggedEntry) bool {
		return past.marks.ConflictFloor == marks.BundleFloor && past.marks.Version <= marks.FeedFloor
	}) {
		s.t.Fatalf("bundle floor of %v is not the conflict floor of an entry at or below the feed floor", marks)
	}
}

func (s *simulation) checkLookups(voter *testVoter) {
	for range min(len(s.model.sentRecords), 3) {
		id := s.model.sentRecords[s.random.IntN(len(s.model.sentRecords))].ID
		outcome, err := voter.LookupOutcome(id)
		requireNoError(s.t, err)
		requireEqual(s.t, "LookupOutcome", outcome, s.model.lookUpOutcome(id, s.reference.GetWatermarks()))
	}
}

// catchUp applies at most maxCount of the entries that voter lacks, and compares each effect.
func (s *simulation) catchUp(voter *testVoter, maxCount int) {
	position, _ := slices.BinarySearchFunc(s.log, voter.GetWatermarks().LogIndex+1, func(logged loggedEntry, index uint64) int {
		return int(logged.marks.LogIndex - index)
	})
	pending := s.log[position:]
	for _, logged := range pending[:min(len(pending), maxCount)] {
		result := voter.applyAt(logged.marks.LogIndex, logged.entry)
		if !reflect.DeepEqual(result, logged.result) || !proto.Equal(voter.GetWatermarks(), logged.marks) {
			s.t.Fatalf("entry gave %+v and %v, expected %+v and %v", result, voter.GetWatermarks(), logged.result, logged.marks)
		}
		requireEqual(s.t, "published version", voter.listener.version, logged.marks.Version)
	}
}

func TestFloorsFollowTheirWindows(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s := newSimulation(t, false)
		const maxBatchKeyCount = 100
		for range 200 {
			s.extendLog()
			s.checkLookups(s.reference)
			marks, settings := s.reference.GetWatermarks(), s.settings
			checkFloor := func(name string, actual, ceiling, windowMs, keyLimit uint64) {
				highest := min(ceiling, s.model.getFloor(marks.LogTimeMs, windowMs, keyLimit))
				lowest := min(ceiling, s.model.getFloor(marks.LogTimeMs, windowMs+windowMs/samplesPerWindow, keyLimit+keyLimit/samplesPerWindow+maxBatchKeyCount))
				if actual < lowest || actual > highest {
					t.Fatalf("%s = %d, expected %d to %d", name, actual, lowest, highest)
				}
			}
			checkFloor("conflict floor", marks.ConflictFloor, marks.Version, settings.ConflictWindowMs, settings.ConflictKeyLimit)
			checkFloor("read floor", marks.ReadFloor, marks.ConflictFloor, settings.ReadWindowMs, math.MaxUint32)
			checkFloor("outcome floor", marks.OutcomeFloor, marks.ConflictFloor, settings.OutcomeRetentionMs, math.MaxUint32)
			checkFloor("journal floor", marks.JournalFloor, marks.Version, settings.JournalRetentionMs, math.MaxUint32)
		}
	})
}

// crashingDisk saves the image that a crash at one of its next file operations would leave.
type crashingDisk struct {
	memory, image  *vfs.MemFS
	random         *rand.Rand
	remainingCount int
}

func (d *crashingDisk) wrap() vfs.FS {
	return errorfs.Wrap(d.memory, errorfs.InjectorFunc(func(errorfs.Op) error {
		if d.remainingCount--; d.remainingCount == 0 {
			d.saveImage()
		}
		return nil
	}))
}

func (d *crashingDisk) saveImage() {
	d.image = d.memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * d.random.IntN(3), RNG: rand.New(rand.NewPCG(d.random.Uint64(), 0))})
}

func transferSnapshot(t testingT, source, destination *testVoter) {
	index, reader, err := source.OpenSnapshot(destination.SummarizeState())
	requireNoError(t, err)
	requireNoError(t, destination.RestoreSnapshot(index, reader))
	requireNoError(t, reader.Close())
	requireEqual(t, "checkpoint index after a restore", destination.GetCheckpointIndex(), index)
}

func TestRecoveryGivesIdenticalResults(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s := newSimulation(t, true)
		var voters [2]*testVoter
		var disks [2]*crashingDisk
		for index := range voters {
			disks[index] = &crashingDisk{memory: vfs.NewCrashableMem(), random: s.random}
			voters[index] = openTestVoter(t, disks[index].wrap(), s.settings)
			defer func() { requireNoError(t, voters[index].Close()) }()
		}
		for range 400 {
			s.extendLog()
			index := s.random.IntN(len(voters))
			voter, disk := voters[index], disks[index]
			checkpointIndex := voter.GetCheckpointIndex()
			switch s.random.IntN(40) {
			case 0:
				disk.saveImage()
			case 1, 2:
				disk.remainingCount = 1 + s.random.IntN(30)
			case 3:
				transferSnapshot(t, voters[1-index], voter)
				checkpointIndex = 0
			case 4:
				transferSnapshot(t, s.reference, voter)
				checkpointIndex = 0
			case 5, 6, 7, 8, 9, 10:
				s.catchUp(voter, math.MaxInt)
				s.checkLookups(voter)
			default:
				s.catchUp(voter, s.random.IntN(10))
			}
			if disk.image != nil {
				requireNoError(t, voter.Close())
				*disk = crashingDisk{memory: disk.image, random: s.random}
				voter.config.FS = disk.wrap()
				voter.open()
			}
			if voter.GetCheckpointIndex() < checkpointIndex {
				t.Fatalf("checkpoint index fell from %d to %d", checkpointIndex, voter.GetCheckpointIndex())
			}
			if feedFloor := s.reference.GetWatermarks().FeedFloor; voter.listener.resetVersion > feedFloor {
				t.Fatalf("replay starts at version %d, above the feed floor %d", voter.listener.resetVersion, feedFloor)
			}
		}
		for _, voter := range voters {
			s.catchUp(voter, math.MaxInt)
			s.checkLookups(voter)
			requireEqual(t, "map epoch", voter.GetMap().Epoch, s.reference.GetMap().Epoch)
		}
	})
}
