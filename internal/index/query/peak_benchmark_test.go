package query

import (
	"cmp"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/index/bindings"
	"github.com/palisade-docs/quire/internal/index/generation"
	"github.com/palisade-docs/quire/internal/index/query/querypb"
	"github.com/palisade-docs/quire/internal/index/segment"
	"github.com/palisade-docs/quire/internal/tools/workload/distribution"
	"github.com/palisade-docs/quire/internal/tools/workload/namespace"
)

// peakPartition is one partition of a large tenant of the standard workload.
type peakPartition struct {
	names    *namespace.Namespace
	random   *rand.Rand
	keys     []string
	set      *bindings.Set
	segments []*segment.Segment
	version  uint64
}

const (
	peakObjectCount = 250_000
	// peakRoundCommitCount is the partition's share of 25,000 commits/s over 60 million objects, in 300 ms.
	peakRoundCommitCount = 32
)

// getPeakDocument leaves gaps in the ids, as overwritten manifests do.
func getPeakDocument(file int) uint32 { return uint32(1 + file + file/4) }

func newPeakPartition(b *testing.B) *peakPartition {
	const documentCount, documentsPerSegment = peakObjectCount * 5 / 4, 30_000
	names, err := namespace.New(namespace.Parameters{FormatVersion: namespace.FormatVersion, ObjectCount: documentCount, Seed: 1, ObjectBytes: 256, ManifestBytes: 64})
	if err != nil {
		b.Fatal(err)
	}
	p := &peakPartition{names: names, random: rand.New(rand.NewPCG(1, 1)), version: 1}
	var all []bindings.Binding
	for start := 0; start < documentCount; start += documentsPerSegment {
		writer := segment.NewWriter()
		for file := start; file < min(start+documentsPerSegment, documentCount); file++ {
			writer.AddBytes(getPeakDocument(file), names.AppendNote(nil, file), textContentType)
			if p.random.IntN(documentCount) < peakObjectCount {
				all = append(all, p.newBinding(p.random.IntN(names.GetFolderCount()), file))
			}
		}
		finished, err := writer.Finish()
		if err != nil {
			b.Fatal(err)
		}
		p.segments = append(p.segments, finished)
	}
	slices.SortFunc(all, func(a, b bindings.Binding) int { return strings.Compare(a.Key, b.Key) })
	loader := bindings.NewLoader(nil, 1)
	for _, binding := range all {
		loader.Add(binding)
		p.keys = append(p.keys, binding.Key)
	}
	p.set = loader.Finish()
	for range 300 {
		p.applyRound()
	}
	return p
}

func (p *peakPartition) newBinding(folder, file int) bindings.Binding {
	key := p.names.AppendFileName([]byte(p.names.GetFolderPrefix(folder)), file)
	return bindings.Binding{Key: string(key), Version: p.version, Size: uint64(200 + file%100), Document: getPeakDocument(file)}
}

func (p *peakPartition) applyRound() {
	const movesPerCommit = 6
	var changes []bindings.Change
	for range peakRoundCommitCount {
		p.version++
		first, folder := p.random.IntN(len(p.keys)/movesPerCommit)*movesPerCommit, p.random.IntN(p.names.GetFolderCount())
		for index := first; index < first+movesPerCommit; index++ {
			file, _ := p.names.ParseFileID(p.keys[index])
			moved := p.newBinding(folder, file)
			changes = append(changes, bindings.Change{Binding: bindings.Binding{Key: p.keys[index], Version: p.version}, IsDelete: true}, bindings.Change{Binding: moved})
			p.keys[index] = moved.Key
		}
	}
	p.set = p.set.Apply(changes, p.version)
}

// drawRequests returns the calls of one search at version.
func (p *peakPartition) drawRequests(kind string, version uint64) (requests []*querypb.PartitionRequest) {
	sequence := distribution.Sequence(p.random.Uint64())
	drawWord := func() string { return string(p.names.Vocabulary.AppendWord(nil, &sequence)) }
	request := &querypb.PartitionRequest{
		PartitionId: 1, Range: topology.EncodeRange(keyspace.FullRange), Step: querypb.Step_STEP_HITS, Limit: 20, Version: version,
	}
	switch kind {
	case "path":
		request.Glob = "**/" + drawElement(p.random, drawWord()+"*.md", string(p.names.AppendFileName(nil, p.random.IntN(peakObjectCount))))
	case "text":
		word, pair := drawWord(), drawWord()+" "+drawWord()
		request.Text = drawElement(p.random, word, word, word, word, pair, pair, pair, pair, `"`+pair+`"`, string(p.names.Vocabulary.AppendRareWord(nil, &sequence))+"*")
		requests = append(requests, request.CloneVT())
		requests[0].Step = querypb.Step_STEP_STATISTICS
	}
	return append(requests, request)
}

// BenchmarkPeakSearch measures the searches of the peak mix in a partition that changes after every 12 of them.
// For a fixed iteration count, "checksum" identifies all answers, so that two builds can be compared.
func BenchmarkPeakSearch(b *testing.B) {
	const warmupCount, searchesPerRound = 36, 12
	p, catalog := newPeakPartition(b), generation.NewCatalog()
	defer catalog.Close()
	s, searchCount, checksum := newServer(nil, catalog), 0, crc32.NewIEEE()
	enableTables(b, s)
	runSearch := func(b *testing.B, kind string) (duration time.Duration) {
		if searchCount++; searchCount%searchesPerRound == 1 {
			p.applyRound()
			catalog.Withdraw(1)
			for _, indexKind := range []generation.Kind{generation.KindPath, generation.KindText} {
				catalog.Publish(1, indexKind, &generation.Generation{
					Range: keyspace.FullRange, From: p.version - peakRoundCommitCount, Through: p.version, Bindings: p.set, Segments: p.segments,
				})
			}
		}
		// The common version of all partitions advances through the last round of this one.
		lag := peakRoundCommitCount * (searchesPerRound - 1 - (searchCount-1)%searchesPerRound) / searchesPerRound
		for _, request := range p.drawRequests(kind, p.version-uint64(lag)) {
			start := time.Now()
			response, err := s.handleRequest(b.Context(), request)
			duration += time.Since(start)
			encoded, encodingError := response.MarshalVT()
			if err = cmp.Or(err, encodingError); err != nil {
				b.Fatal(err)
			}
			checksum.Write(encoded)
		}
		return duration
	}
	for range warmupCount {
		runSearch(b, "text")
	}
	time.Sleep(3 * time.Second) // The table is built in the background.
	durations := map[string][]time.Duration{}
	for b.Loop() {
		for _, kind := range []string{"text", "path", "prefix"} {
			durations[kind] = append(durations[kind], runSearch(b, kind))
		}
	}
	for kind, samples := range durations {
		var sum time.Duration
		for _, sample := range samples {
			sum += sample
		}
		slices.Sort(samples)
		b.ReportMetric(1000*sum.Seconds()/float64(len(samples)), fmt.Sprint(kind, "-mean-ms"))
		b.ReportMetric(1000*samples[len(samples)*99/100].Seconds(), fmt.Sprint(kind, "-p99-ms"))
	}
	b.ReportMetric(float64(checksum.Sum32()), "checksum")
}
