package retention

import (
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/data/retention/retentionpb"
	"github.com/palisade-docs/quire/internal/data/shard/store"
	"github.com/palisade-docs/quire/internal/data/shard/store/pagestore"
	"github.com/palisade-docs/quire/internal/testing/faultfs"
)

var modelPrefixes = []string{"", "a", "a/", "a/a", "b/"}

// modelRule promises the versions from oldestVersion. In the model, the time of a commit is its version.
type modelRule struct{ durationMs, oldestVersion uint64 }

// model applies random commits to a store, and remembers every state as the version of each key.
type model struct {
	*testing.T
	random  *rand.Rand
	store   store.RowStore
	table   Table
	version keyspace.Version
	states  map[keyspace.Version]map[string]keyspace.Version
	rules   map[string]modelRule
	purges  map[string]keyspace.Version
	// deleteVersions has the version at which each absent key lost its object.
	deleteVersions map[string]keyspace.Version
	// hasFixedRules keeps the commits from changing rules and purges.
	hasFixedRules bool
	// isInheriting adds keyspace.RetentionInheritanceKey to the changes of rules.
	isInheriting bool
}

func newModel(t *testing.T, seed uint64) *model {
	return &model{
		T: t, random: rand.New(rand.NewPCG(seed, 0)), version: 1, rules: map[string]modelRule{}, purges: map[string]keyspace.Version{},
		states: map[keyspace.Version]map[string]keyspace.Version{1: {}}, deleteVersions: map[string]keyspace.Version{},
	}
}

func (m *model) openStore(fs vfs.FS, onCorruption func(error)) {
	opened, err := pagestore.Options{PageBytes: 512}.Open(store.Config{
		FS: fs, Directory: "store", Logger: slog.Default(), NewRowEncoder: m.table.NewRowEncoder, GetRowWeight: GetRetainedBytes, OnCorruption: onCorruption,
	})
	m.requireNoError(err)
	m.store = opened.(store.RowStore)
}

func (m *model) requireNoError(err error) {
	m.Helper()
	if err != nil {
		m.Fatal(err)
	}
}

func (m *model) choosePrefix() string { return modelPrefixes[m.random.IntN(len(modelPrefixes))] }

func (m *model) chooseKey() string {
	if m.random.IntN(3) == 0 {
		return "a/hot"
	}
	key := m.choosePrefix()
	for range 1 + m.random.IntN(3) {
		key += []string{"a", "/", "\x00", "\U0010ffff"}[m.random.IntN(4)]
	}
	return key
}

func (m *model) generateRuleChange() object.Mutation {
	prefix, durationMs := m.choosePrefix(), []uint64{0, 10, 80, 1000}[m.random.IntN(4)]
	if m.random.IntN(6) == 0 {
		m.purges[prefix] = m.version
		return object.Mutation{Key: keyspace.PurgePrefix + prefix}
	}
	previous := m.rules[prefix]
	m.rules[prefix] = modelRule{durationMs, max(previous.oldestVersion, m.version-min(m.version, previous.durationMs))}
	return object.Mutation{Key: keyspace.RetentionRulePrefix + prefix, Descriptor: (&object.Descriptor{Metadata: FormatRuleMetadata(durationMs)}).Append(nil)}
}

func (m *model) applyRandomCommit() {
	m.version++
	state, commit := maps.Clone(m.states[m.version-1]), object.Commit{Version: m.version, TimeMs: m.version}
	keys := []string{m.chooseKey(), m.chooseKey(), m.chooseKey()}
	slices.Sort(keys)
	for _, key := range slices.Compact(keys) {
		mutation := object.Mutation{Key: key}
		if delete(state, key); m.random.IntN(4) > 0 {
			state[key], mutation.Descriptor = m.version, encodeVersionDescriptor(m.version)
			delete(m.deleteVersions, key)
		} else if m.states[m.version-1][key] != 0 {
			m.deleteVersions[key] = m.version
		}
		commit.Mutations = append(commit.Mutations, mutation)
	}
	if m.states[m.version] = state; !m.hasFixedRules && m.random.IntN(15) == 0 {
		if m.isInheriting {
			commit.Mutations = append(commit.Mutations, object.Mutation{Key: keyspace.RetentionInheritanceKey})
		}
		commit.Mutations = append(commit.Mutations, m.generateRuleChange())
	}
	m.table.ApplyCommits([]object.Commit{commit})
	m.requireNoError(m.store.Apply([]object.Commit{commit}))
}

func encodeVersionDescriptor(version keyspace.Version) []byte {
	return (&object.Descriptor{Size: version, WriteTimeMs: version}).Append(nil)
}

func (m *model) sweepRows() {
	for _, keyRange := range m.table.BeginSweep(m.version) {
		rows, _, err := store.ExportRows(m.store.GetRows(), keyRange, m.version, store.Cursor{}, 1<<30)
		m.requireNoError(err)
		expiry := Expiry{Table: &m.table, TimeMs: m.version}
		_, err = expiry.FilterRows(rows)
		m.requireNoError(err)
		through, _ := expiry.BuildErasure()
		m.store.GetRows().EraseRows(through)
	}
	m.table.FinishSweep(m.version, nil, latestSnapshot)
}

// isPromised reports whether a read of prefix at version must succeed.
func (m *model) isPromised(prefix string, version keyspace.Version) (isPromised bool) {
	for other, r := range m.rules {
		isPromised = isPromised || strings.HasPrefix(prefix, other) && r.durationMs > 0 && version >= r.oldestVersion && version+r.durationMs >= m.version
	}
	return isPromised && !m.isPurged(prefix, version)
}

func (m *model) isPurged(prefix string, version keyspace.Version) (isPurged bool) {
	for other, purgeVersion := range m.purges {
		isPurged = isPurged || version < purgeVersion && (strings.HasPrefix(prefix, other) || strings.HasPrefix(other, prefix))
	}
	return isPurged
}

// checkListing reports whether the listing was answered.
func (m *model) checkListing(reader Reader, prefix string, version keyspace.Version, isDelimited bool) bool {
	describeKey := func(key string, version keyspace.Version, descriptor []byte) (description, resumeAt string) {
		if childPrefix, isNested := keyspace.GetChildPrefix(prefix, key); isNested && isDelimited {
			return strings.Clone(childPrefix), keyspace.NewPrefixRange(childPrefix).End
		}
		return fmt.Sprintf("%s %d %x", key, version, descriptor), ""
	}
	var actual, expected []string
	_, err := reader.ScanUntil(version, keyspace.NewPrefixRange(prefix), time.Time{}, func(entry object.Entry) string {
		description, resumeAt := describeKey(entry.Key, entry.Version, entry.Descriptor)
		actual = append(actual, description)
		return resumeAt
	})
	if err != nil && !m.isPromised(prefix, version) {
		return false
	}
	for _, key := range slices.Sorted(maps.Keys(m.states[version])) {
		if written := m.states[version][key]; strings.HasPrefix(key, prefix) {
			description, _ := describeKey(key, written, encodeVersionDescriptor(written))
			expected = append(expected, description)
		}
	}
	if err != nil || m.isPurged(prefix, version) || !slices.Equal(actual, slices.Compact(expected)) {
		m.Fatalf("%q at version %d of %d is %q (error %v), expected %q unless it is purged", prefix, version, m.version, actual, err, expected)
	}
	return true
}

// checkKey reads a key whose history is readable from version on.
func (m *model) checkKey(reader Reader, key string, version keyspace.Version) {
	if entry, err := reader.GetEntry(version, key); err != nil || entry.Version != m.states[version][key] {
		m.Fatalf("%q at version %d has version %d (error %v), expected %d", key, version, entry.Version, err, m.states[version][key])
	}
	var actual, expected []keyspace.Version
	for written := m.version; written > version; written-- {
		if m.states[written][key] != m.states[written-1][key] {
			expected = append(expected, written)
		}
	}
	for through := m.version; through > 0; {
		page, err := reader.listEvents(key, through, 3)
		m.requireNoError(err)
		for _, event := range page.Events {
			if event.Version > version && (event.IsDelete || slices.Equal(event.Header, encodeVersionDescriptor(event.Version))) {
				actual = append(actual, event.Version)
			}
		}
		through = page.Version
	}
	if !slices.Equal(actual, expected) {
		m.Fatalf("%q has the writes %v after version %d, expected %v", key, actual, version, expected)
	}
	resolved, err := reader.resolveTime(GetKeyRange(key), version, m.version)
	if expectedVersion := slices.Min(append(expected, m.version+1)) - 1; err != nil || resolved.Version != expectedVersion {
		m.Fatalf("time %d of %q resolves to %v (error %v), expected %d", version, key, resolved, err, expectedVersion)
	}
}

// checkDeletes expects every promised delete under prefix, and a readable object before each listed one.
func (m *model) checkDeletes(reader Reader, prefix string) {
	result, err := reader.listDeletes(keyspace.NewPrefixRange(prefix), m.version)
	m.requireNoError(err)
	unlisted := maps.Clone(m.deleteVersions)
	for _, event := range result.Events {
		entry, err := reader.GetEntry(event.Version-1, event.Key)
		// The suffix excludes the purges of prefixes that are longer than the key.
		isPurged := m.isPurged(event.Key+"\x00", event.Version-1)
		if err != nil || !entry.Exists() || event.Version != unlisted[event.Key] || !strings.HasPrefix(event.Key, prefix) || isPurged {
			m.Fatalf("%q lists %v (read error %v), expected a readable delete at version %d", prefix, event, err, unlisted[event.Key])
		}
		delete(unlisted, event.Key)
	}
	for key, version := range unlisted {
		if strings.HasPrefix(key, prefix) && m.isPromised(key, version-1) {
			m.Fatalf("%q omits the delete of %q at version %d", prefix, key, version)
		}
	}
}

func TestReadsMatchTheModel(t *testing.T) {
	answerCount := 0
	for seed := range uint64(30) {
		m := newModel(t, seed)
		m.isInheriting = seed >= 20
		m.openStore(vfs.NewMem(), nil)
		for range 400 {
			if m.applyRandomCommit(); m.random.IntN(10) == 0 {
				m.sweepRows()
			} else if m.random.IntN(50) == 0 {
				m.table.ReplaceRules(m.table.Encode())
			}
			reader := Reader{Store: m.store, Rows: m.store.GetRows(), Table: &m.table, AppliedVersion: m.version, NowMs: m.version}
			prefix, key, version := m.choosePrefix(), m.chooseKey(), 1+m.random.Uint64N(m.version)
			if m.checkListing(reader, prefix, version, m.random.IntN(2) == 0) {
				answerCount++
			}
			if m.checkDeletes(reader, prefix); m.isPromised(key, version) {
				m.checkKey(reader, key, version)
			}
		}
		m.requireNoError(m.store.Close())
	}
	if answerCount < 1000 {
		t.Fatalf("%d listings were answered, expected at least 1000", answerCount)
	}
}

func TestRepairDerivesTheRowsOfSkippedWrites(t *testing.T) {
	var damage error
	m, device := newModel(t, 1), &faultfs.Device{}
	fs, recordDamage := device.Mount(vfs.NewMem()), func(err error) { damage = err }
	m.table.ReplaceRules(&retentionpb.Table{Rules: []*retentionpb.Rule{{DurationMs: 1000}}})
	m.rules[""], m.hasFixedRules = modelRule{durationMs: 1000}, true
	applyCommits := func() {
		for range 50 {
			m.applyRandomCommit()
		}
	}
	m.openStore(fs, recordDamage)
	applyCommits()
	waitUntilDurable, err := m.store.BeginCheckpoint(nil)
	m.requireNoError(err)
	m.requireNoError(errors.Join(waitUntilDurable(t.Context()), m.store.Close()))
	m.openStore(fs, recordDamage)
	defer m.store.Close()
	device.FailReads(func(string, int64) bool { return true })
	if applyCommits(); !m.store.HasSkippedWrites(ordinaryKeys) {
		t.Fatal("no write was skipped")
	}
	device.FailReads(nil)
	m.requireNoError(m.store.(store.RepairingStore).RepairDamage(damage))
	reader := Reader{Store: m.store, Rows: m.store.GetRows(), Table: &m.table, AppliedVersion: m.version, NowMs: m.version}
	for version := range m.states {
		m.checkListing(reader, "", version, false)
		m.checkKey(reader, m.chooseKey(), version)
	}
}
