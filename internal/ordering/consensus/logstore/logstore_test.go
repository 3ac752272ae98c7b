package logstore

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/palisade-docs/quire/internal/ordering/consensus/consensuspb"
	"github.com/palisade-docs/quire/internal/storage/durable"
)

// logModel is the expected content of a log: terms[i] is the term at index baseIndex+i.
type logModel struct {
	baseIndex uint64
	terms     []uint64
}

func (m logModel) getLastIndex() uint64 { return m.baseIndex + uint64(len(m.terms)) - 1 }

// newEntry returns the one entry with this index and term. Every seventh is a configuration.
func newEntry(index, term uint64) *raftpb.Entry {
	entry := &raftpb.Entry{Index: &index, Term: &term, Data: bytes.Repeat([]byte{byte(index + term)}, int(index%5*100))}
	if index%7 == 0 {
		change, _ := NewConfigurationChange(raftpb.ConfChangeAddNode, 2, &consensuspb.Configuration{Voters: []uint64{1, 2, 2 + term}})
		entry.Type = raftpb.EntryConfChange.Enum()
		entry.Data, _ = proto.Marshal(change)
	}
	return entry
}

func openStore(fs vfs.FS, checkpointIndex uint64) (*Store, error) {
	return Open(Options{
		FS: fs, Directory: "/log", SegmentBytes: 2 << 10, NodeID: 1, InitialVoters: []uint64{1, 2}, CheckpointIndex: checkpointIndex,
	})
}

// readModel returns the content of store, after checking each entry's data.
func readModel(store *Store) (logModel, error) {
	log := store.Log
	model := logModel{log.GetBaseIndex(), []uint64{log.GetTerm(log.GetBaseIndex())}}
	for index := model.baseIndex + 1; index <= log.GetLastIndex(); index++ {
		entry := log.GetEntry(index)
		data, err := entry.Data, error(nil)
		if position, isPresent := log.GetPosition(entry); isPresent {
			data, err = store.Files.ReadData(position)
		}
		if err != nil || len(data) != len(entry.Data) || !bytes.Equal(data, newEntry(index, entry.GetTerm()).Data) {
			return model, errors.Join(fmt.Errorf("entry %d has wrong data", index), err)
		}
		if expectedIndex := index / 7 * 7; expectedIndex > model.baseIndex && log.GetConfiguration(index).Index != expectedIndex {
			return model, fmt.Errorf("index %d has the configuration of index %d", index, log.GetConfiguration(index).Index)
		}
		model.terms = append(model.terms, entry.GetTerm())
	}
	return model, nil
}

// storeChecker applies operations to a store and to its model, and takes a crash image before each
// file operation.
type storeChecker struct {
	t      *rapid.T
	disk   *vfs.MemFS
	store  *Store
	random *rand.Rand
	batch  Batch
	// models holds the last durable content and every later one.
	models []logModel
	images []*vfs.MemFS
}

func (c *storeChecker) getModel() logModel { return c.models[len(c.models)-1] }

func (c *storeChecker) requireNoError(err error) {
	if err != nil {
		c.t.Fatal(err)
	}
}

func (c *storeChecker) openWithCrashImages() {
	var err error
	// The log and its tail marker are synced concurrently.
	var mutex sync.Mutex
	c.store, err = openStore(errorfs.Wrap(c.disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		mutex.Lock()
		defer mutex.Unlock()
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite && c.random.IntN(4) == 0 {
			c.images = append(c.images, c.disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: c.random.IntN(101), RNG: c.random}))
		}
		return nil
	})), c.getModel().baseIndex)
	c.requireNoError(err)
}

func (c *storeChecker) reopenStore() {
	c.openWithCrashImages()
	c.batch, c.models = Batch{}, []logModel{c.checkStore(c.store)}
	c.images = nil
}

func (c *storeChecker) checkStore(store *Store) logModel {
	model, err := readModel(store)
	c.requireNoError(errors.Join(err, store.Damage))
	if !slices.ContainsFunc(c.models, func(m logModel) bool { return m.baseIndex == model.baseIndex && slices.Equal(m.terms, model.terms) }) {
		c.t.Fatalf("got %v, expected one of %v", model, c.models)
	}
	return model
}

// checkDurability checks the crash images, after which only the current content is expected.
func (c *storeChecker) checkDurability() {
	for _, image := range c.images {
		store, err := openStore(image, c.getModel().baseIndex)
		c.requireNoError(err)
		c.checkStore(store)
	}
	c.images, c.models = nil, []logModel{c.getModel()}
	c.checkStore(c.store)
}

func (c *storeChecker) appendEntries(t *rapid.T) {
	log := c.store.Log
	index := rapid.Uint64Range(log.State.Commit+1, log.GetLastIndex()+1).Draw(t, "index")
	log.State.Term++
	write := Write{}
	for i := range rapid.Uint64Range(1, 9).Draw(t, "entry count") {
		entry, model := newEntry(index+i, log.State.Term), c.getModel()
		c.requireNoError(log.Append(entry))
		write.Entries = append(write.Entries, entry)
		model.terms = append(slices.Clone(model.terms[:index+i-model.baseIndex]), log.State.Term)
		c.models = append(c.models, model)
	}
	log.State.Commit = rapid.Uint64Range(log.State.Commit, log.GetLastIndex()).Draw(t, "commit index")
	write.State = log.State
	c.batch.Writes = append(c.batch.Writes, write)
}

func (c *storeChecker) resetLog(t *rapid.T) {
	log := c.store.Log
	log.State.Term++
	log.State.Commit += rapid.Uint64Range(1, 2*slotsPerPage).Draw(t, "distance")
	base := &consensuspb.Base{Index: log.State.Commit, Term: log.State.Term, Configuration: log.GetConfiguration(log.GetLastIndex())}
	log.Reset(base)
	c.batch.Writes = append(c.batch.Writes, Write{Base: base, State: log.State})
	c.models = append(c.models, logModel{base.Index, []uint64{base.Term}})
}

func (c *storeChecker) syncLog(*rapid.T) {
	if len(c.batch.Writes) > 0 {
		c.requireNoError(c.store.Files.WriteBatch(&c.batch))
		c.store.Log.MarkSynced(&c.batch)
		c.batch = Batch{}
		c.checkDurability()
	}
}

func (c *storeChecker) compactLog(t *rapid.T) {
	c.syncLog(t)
	log, model := c.store.Log, c.getModel()
	if index := rapid.Uint64Range(model.baseIndex, log.State.Commit).Draw(t, "index"); index > model.baseIndex {
		c.models = append(c.models, logModel{index, model.terms[index-model.baseIndex:]})
		base, position := log.Compact(index)
		c.requireNoError(c.store.Files.Compact(base, position, log.State))
		c.checkDurability()
	}
}

func (c *storeChecker) cutPower(*rapid.T) {
	c.disk = c.disk.CrashClone(vfs.CrashCloneCfg{})
	c.reopenStore()
}

func TestEveryCrashLeavesAStateSinceTheLastSync(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		c := &storeChecker{
			t: t, disk: vfs.NewCrashableMem(), random: rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0)),
			models: []logModel{{1, []uint64{1}}},
		}
		c.reopenStore()
		t.Repeat(map[string]func(*rapid.T){
			"append": c.appendEntries, "append again": c.appendEntries,
			"reset": c.resetLog, "sync": c.syncLog, "compact": c.compactLog, "cut power": c.cutPower,
		})
		if lastIndex := c.store.Log.GetLastIndex(); lastIndex != c.getModel().getLastIndex() {
			t.Fatalf("got last index %d, expected %d", lastIndex, c.getModel().getLastIndex())
		}
	})
}

func FuzzDecodeRecord(f *testing.F) {
	for index := range uint64(8) {
		entry := newEntry(index, 2)
		f.Add(append(appendRecordHeader(nil, newEntryRecord(entry, HardState{2, 1, 3})), entry.Data...))
	}
	f.Add(appendRecordHeader(nil, record{kind: kindState}))
	f.Fuzz(func(t *testing.T, payload []byte) {
		decoded, err := decodeRecord(payload)
		if err != nil {
			return
		}
		_, _, _ = DecodeConfigurationChange(decoded.data)
		again, err := decodeRecord(append(appendRecordHeader(nil, decoded), decoded.data...))
		if err != nil || again.state != decoded.state || again.index != decoded.index || !bytes.Equal(again.data, decoded.data) {
			t.Errorf("%+v was encoded and decoded as %+v, %v", decoded, again, err)
		}
	})
}

func TestOpenRaisesTheFormatVersion(t *testing.T) {
	fs := vfs.NewMem()
	encoded, _ := (&consensuspb.LogMetadata{
		Base: &consensuspb.Base{Index: 1, Term: 1, Configuration: &consensuspb.Configuration{Index: 1, Voters: []uint64{1, 2}}}, Term: 7,
	}).MarshalVT()
	if err := errors.Join(fs.MkdirAll("/log", 0o700), durable.WriteFile(fs, "/log/metadata", oldestMetadataFormatVersion, encoded)); err != nil {
		t.Fatal(err)
	}
	store, err := openStore(fs, 1)
	if err != nil {
		t.Fatal(err)
	}
	defer store.Files.Close()
	if store.Damage != nil || store.Log.State.Term != 7 {
		t.Errorf("the log has term %d and damage %v, expected term 7 and none", store.Log.State.Term, store.Damage)
	}
	if _, err := durable.ReadFile(fs, "/log/metadata", metadataFormatVersion); err != nil {
		t.Error(err)
	}
}
