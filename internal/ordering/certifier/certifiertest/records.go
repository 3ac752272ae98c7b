// Package certifiertest generates the records of the standard folder transaction for benchmarks.
package certifiertest

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/ordering/certifier"
	"github.com/palisade-docs/quire/internal/tools/workload/namespace"
)

const (
	// templateCount is about the number of records in one generation of the conflict history.
	templateCount    = 1 << 18
	movedFileCount   = 6
	otherTenantShare = 0.05
	// An encoded record begins with its flags, its id hash and its snapshot, which takes one byte in a template.
	idHashOffset        = 1
	templateHeaderBytes = idHashOffset + len(certifier.TransactionID{}.Hash) + 1
)

// Options selects the traffic of a RecordGenerator.
type Options struct {
	// ObjectCount sizes the namespace, which has about one folder per 50 objects.
	ObjectCount int
	// IsPaged makes the read range a part of the folder.
	IsPaged      bool
	HasChosenIDs bool
}

// RecordGenerator cycles through a fixed set of encoded records, and gives each a new id and snapshot, so
// that generation costs little beside certification. It is safe for concurrent use.
type RecordGenerator struct {
	// Template i is templates[offsets[i]:offsets[i+1]].
	templates []byte
	offsets   []int
	usedCount atomic.Uint64
}

// NewRecordGenerator draws source folders uniformly.
func NewRecordGenerator(t testing.TB, options Options) *RecordGenerator {
	names, err := namespace.New(namespace.Parameters{
		FormatVersion: namespace.FormatVersion, ObjectCount: options.ObjectCount, Seed: 1,
		ObjectBytes: namespace.DefaultObjectBytes, ManifestBytes: namespace.DefaultManifestBytes,
	})
	if err != nil {
		t.Fatal(err)
	}
	var tenants []int
	for tenant := range names.GetTenantCount() {
		first, end := names.GetTenantFolders(tenant)
		tenants = append(tenants, slices.Repeat([]int{tenant}, end-first)...)
	}
	g, random := &RecordGenerator{offsets: []int{0}}, rand.New(rand.NewPCG(1, 2))
	for len(g.offsets) <= templateCount {
		source := random.IntN(len(tenants))
		first, end := names.GetTenantFolders(tenants[source])
		if random.Float64() < otherTenantShare {
			first, end = 0, len(tenants)
		}
		if destination := first + random.IntN(end-first); destination != source {
			record := newFolderRecord(names, random, options, names.GetFolderPrefix(source), names.GetFolderPrefix(destination))
			g.templates = certifier.AppendRecord(g.templates, &record)
			g.offsets = append(g.offsets, len(g.templates))
		}
	}
	return g
}

func newFolderRecord(names *namespace.Namespace, random *rand.Rand, options Options, source, destination string) certifier.Record {
	keys := []string{source + "~manifest.json"}
	for range movedFileCount {
		name := string(names.AppendFileName(nil, random.IntN(options.ObjectCount)))
		keys = append(keys, source+name, destination+name)
	}
	slices.Sort(keys)
	keys = slices.Compact(keys)
	record := certifier.Record{
		Snapshot: 1, ReadKeys: keys, WriteKeys: keys, ReadRanges: []keyspace.Range{keyspace.NewPrefixRange(source)},
		BundleHash: object.HashBundle(binary.AppendUvarint(nil, random.Uint64())),
	}
	binary.LittleEndian.PutUint64(record.WritesDigest[:], random.Uint64())
	if !options.HasChosenIDs {
		record.ID.Snapshot = record.Snapshot
	}
	if options.IsPaged {
		record.ReadRanges[0] = keyspace.Range{Start: source + "ga", End: source + "gb"}
	}
	return record
}

// AppendRecord appends a record with a new id and the given snapshot.
func (g *RecordGenerator) AppendRecord(buffer []byte, snapshot keyspace.Version) []byte {
	index := g.usedCount.Add(1) % templateCount
	template := g.templates[g.offsets[index]:g.offsets[index+1]]
	buffer = append(buffer, template[:idHashOffset]...)
	buffer = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(buffer, rand.Uint64()), rand.Uint64())
	return append(binary.AppendUvarint(buffer, snapshot), template[templateHeaderBytes:]...)
}
