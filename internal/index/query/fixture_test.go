package query

import (
	"cmp"
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/cluster/environment/environmenttest"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/index/bindings"
	"github.com/palisade-docs/quire/internal/index/documentset"
	"github.com/palisade-docs/quire/internal/index/generation"
	"github.com/palisade-docs/quire/internal/index/glob"
	"github.com/palisade-docs/quire/internal/index/segment"
	"github.com/palisade-docs/quire/internal/index/textquery"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

const (
	nodeCount       = 3
	textContentType = "text/plain"
	// binaryBody is the one body that is not text.
	binaryBody = "\x00"
)

type storedObject struct {
	body    string
	version uint64
	// header has the content type, the write time and the metadata.
	header object.Descriptor
}

// fixture is a model store with index partitions that follow it on demand.
type fixture struct {
	t       *testing.T
	random  *rand.Rand
	cluster *environmenttest.Cluster
	// states is indexed by version.
	states       []map[string]storedObject
	partitions   []*testPartition
	coordinators []*Coordinator
}

type testPartition struct {
	id        uint64
	keyRange  keyspace.Range
	catalog   *generation.Catalog
	set       *bindings.Set
	documents map[string]uint32
	segments  []*segment.Segment
}

// newFixture splits the key space at bounds. Partition i+1 is on node i%nodeCount+1.
func newFixture(t *testing.T, bounds ...string) *fixture {
	f := &fixture{t: t, random: rand.New(rand.NewPCG(1, 1)), states: []map[string]storedObject{nil, {}}}
	clusterMap := &topologypb.ClusterMap{ClusterId: "test", Epoch: 1}
	var catalogs []*generation.Catalog
	for id := range uint64(nodeCount) {
		clusterMap.Nodes = append(clusterMap.Nodes, &topologypb.Node{Id: id + 1})
		catalogs = append(catalogs, generation.NewCatalog())
		t.Cleanup(catalogs[id].Close)
	}
	bounds = slices.Concat([]string{""}, bounds, []string{keyspace.MaxBound})
	for index := range uint64(len(bounds) - 1) {
		partition := &testPartition{
			id: index + 1, keyRange: keyspace.Range{Start: bounds[index], End: bounds[index+1]}, catalog: catalogs[index%nodeCount],
			set: bindings.NewLoader(nil, keyspace.InitialVersion).Finish(), documents: map[string]uint32{binaryBody: 0},
		}
		f.partitions = append(f.partitions, partition)
		clusterMap.IndexPartitions = append(clusterMap.IndexPartitions,
			&topologypb.IndexPartition{Id: partition.id, Range: topology.EncodeRange(partition.keyRange), Builder: index%nodeCount + 1})
	}
	f.cluster = environmenttest.NewCluster(t, clusterMap)
	for index, catalog := range catalogs {
		env := f.cluster.Environments[uint64(index+1)]
		if index == 0 {
			// The first node evaluates even small scopes in parallel, whatever the number of cores.
			parallel := newServer(nil, catalog)
			enableTables(t, parallel)
			parallel.scanLane.workers, parallel.minKeysPerWorker, parallel.maxWorkersPerEvaluation = newSlotQueue(nil, "search workers", 8, queueTimeout), 1, maxWorkersPerEvaluation
			parallel.objects = f
			partitionMethod.Handle(env.Server, parallel.handleRequest)
		} else {
			t.Cleanup(Serve(env, catalog, f))
		}
		f.coordinators = append(f.coordinators, NewCoordinator(env, f, f, nil, f.checkVersion))
	}
	return f
}

func (f *fixture) getVersion() uint64 { return uint64(len(f.states) - 1) }

func (f *fixture) checkVersion(_ context.Context, requested uint64) (uint64, error) {
	if requested > f.getVersion() {
		return 0, errcode.New(errcode.InvalidArgument, "version %d is in the future", requested)
	}
	return cmp.Or(requested, f.getVersion()), nil
}

// Get stores a body that starts with "chunked" or "lost" in a chunk, and any other inline.
func (f *fixture) GetMetered(_ context.Context, version uint64, keys []string, _ func(int) error) (entries []object.Entry, _ error) {
	for _, key := range keys {
		stored := f.states[version][key]
		descriptor := object.Descriptor{Size: uint64(len(stored.body)), ContentType: textContentType, IsText: true, Inline: []byte(stored.body), Metadata: stored.header.Metadata}
		if strings.HasPrefix(stored.body, "chunked") || strings.HasPrefix(stored.body, "lost") {
			descriptor.Inline, descriptor.Chunks = nil, []object.ChunkRef{{ID: object.ChunkID{Sequence: stored.version}, Size: uint32(len(stored.body))}}
		}
		entries = append(entries, object.Entry{Key: key, Version: stored.version, Descriptor: descriptor.Append(nil)})
	}
	return entries, nil
}

func (f *fixture) GetChunk(_ context.Context, ref object.ChunkRef) ([]byte, error) {
	for _, stored := range f.states[ref.ID.Sequence] {
		if strings.HasPrefix(stored.body, "chunked") && len(stored.body) == int(ref.Size) {
			return []byte(stored.body), nil
		}
	}
	return nil, errcode.New(errcode.Unavailable, "no holder has the chunk")
}

// commitWrites commits bodies by key. An empty body deletes the key.
func (f *fixture) commitWrites(writes map[string]string) {
	state := maps.Clone(f.states[f.getVersion()])
	for _, key := range slices.Sorted(maps.Keys(writes)) {
		if state[key] = (storedObject{body: writes[key], version: f.getVersion() + 1, header: drawHeader(f.random)}); writes[key] == "" {
			delete(state, key)
		}
	}
	f.states = append(f.states, state)
}

// advancePartition publishes generations of both kinds that end at through.
func (f *fixture) advancePartition(partition *testPartition, through uint64) {
	var changes []bindings.Change
	writer := segment.NewWriter()
	_, previous := partition.set.GetInterval()
	for version := previous + 1; version <= through; version++ {
		for key := range f.states[version-1] {
			if _, exists := f.states[version][key]; !exists && partition.keyRange.Contains(key) {
				changes = append(changes, bindings.Change{Binding: bindings.Binding{Key: key, Version: version}, IsDelete: true})
			}
		}
		for key, stored := range f.states[version] {
			if stored.version != version || !partition.keyRange.Contains(key) {
				continue
			}
			if _, exists := partition.documents[stored.body]; !exists {
				partition.documents[stored.body] = uint32(len(partition.documents))
				writer.AddBytes(partition.documents[stored.body], []byte(stored.body), textContentType)
			}
			changes = append(changes, bindings.Change{Binding: bindings.Binding{
				Key: key, Version: version, Size: uint64(len(stored.body)), Document: partition.documents[stored.body],
				WriteTimeMs: stored.header.WriteTimeMs, Attributes: encodeAttributes(f.t, stored.header),
			}})
		}
	}
	textSegment, err := writer.Finish()
	if err != nil {
		f.t.Fatal(err)
	}
	partition.segments = append(partition.segments, textSegment)
	partition.set = partition.set.Apply(changes, through)
	partition.publishFrom(previous)
}

func (p *testPartition) publishFrom(from uint64) {
	_, through := p.set.GetInterval()
	p.catalog.Publish(p.id, generation.KindPath, &generation.Generation{Range: p.keyRange, From: from, Through: through, Bindings: p.set})
	p.catalog.Publish(p.id, generation.KindText, &generation.Generation{Range: p.keyRange, From: from, Through: through, Bindings: p.set, Segments: p.segments})
}

func (f *fixture) advanceAllPartitions() {
	for _, partition := range f.partitions {
		f.advancePartition(partition, f.getVersion())
	}
}

// scanSource returns all hits at version, from the model alone.
func (f *fixture) scanSource(request *quirev1.SearchRequest, version uint64) []*quirev1.SearchHit {
	hits := slices.DeleteFunc(f.scanQuery(request, version), func(hit *quirev1.SearchHit) bool {
		return !matchReferenceFilter(request.Filter, f.states[version][hit.Key])
	})
	if request.Order != defaultOrder {
		slices.SortFunc(hits, func(a, b *quirev1.SearchHit) int {
			timeOrder := cmp.Compare(a.WriteTimeMs, b.WriteTimeMs)
			if request.Order == quirev1.SearchOrder_SEARCH_ORDER_NEWEST_FIRST {
				timeOrder = -timeOrder
			}
			return cmp.Or(timeOrder, strings.Compare(a.Key, b.Key))
		})
	}
	return hits
}

// scanQuery is scanSource without the filter and the order of request.
func (f *fixture) scanQuery(request *quirev1.SearchRequest, version uint64) (hits []*quirev1.SearchHit) {
	var inScope []*quirev1.SearchHit
	for _, key := range slices.Sorted(maps.Keys(f.states[version])) {
		if stored := f.states[version][key]; strings.HasPrefix(key, request.Scope) && strings.HasPrefix(key, request.GetPrefix()) {
			inScope = append(inScope, &quirev1.SearchHit{Key: key, Size: uint64(len(stored.body)), Version: stored.version, WriteTimeMs: stored.header.WriteTimeMs})
		}
	}
	if pattern, err := glob.Compile(request.GetPath()); err == nil {
		return slices.DeleteFunc(inScope, func(hit *quirev1.SearchHit) bool { return !pattern.Match(hit.Key) })
	}
	parsed, err := textquery.Parse(request.GetText())
	if err != nil {
		return inScope
	}
	// The expected scores come from a new index with one document per key.
	writer := segment.NewWriter()
	for index, hit := range inScope {
		if body := f.states[version][hit.Key].body; body != binaryBody {
			writer.AddBytes(uint32(index+1), []byte(body), textContentType)
			if parsed.MatchBody([]byte(body), textContentType) {
				hits = append(hits, hit)
			}
		}
	}
	reference, err := writer.Finish()
	if err != nil {
		f.t.Fatal(err)
	}
	matches, err := parsed.Evaluate(f.t.Context(), []*segment.Segment{reference}, textquery.Scope{Documents: documentset.BuildSet(reference.GetIDs()...)})
	if err != nil {
		f.t.Fatal(err)
	}
	matches.VisitScores(matches.Statistics, func(document uint32, score float64) { inScope[document-1].Score = score })
	slices.SortStableFunc(hits, func(a, b *quirev1.SearchHit) int { return cmp.Compare(b.Score, a.Score) })
	return hits
}

// checkAllPages compares every page with the source and returns the answer's version. It rotates
// through the nodes, and calls betweenPages after each page but the last.
func (f *fixture) checkAllPages(request *quirev1.SearchRequest, betweenPages func()) uint64 {
	f.t.Helper()
	request = proto.CloneOf(request)
	var expected quirev1.SearchResponse
	var remaining []*quirev1.SearchHit
	for pageIndex := 0; ; pageIndex++ {
		response, err := f.coordinators[pageIndex%nodeCount].Search(f.t.Context(), request)
		if err != nil {
			f.t.Fatalf("page %d of {%v}: %v", pageIndex, request, err)
		}
		if pageIndex == 0 {
			remaining = f.scanSource(request, response.Version)
			expected.Version, expected.Total = response.Version, uint64(len(remaining))
			for _, hit := range remaining {
				expected.TotalBytes += hit.Size
			}
			for key, stored := range f.states[response.Version] {
				if request.GetText() != "" && strings.HasPrefix(key, request.Scope) && stored.body == binaryBody {
					expected.Unindexed++
					expected.UnindexedByReason = map[string]uint64{"not_text": expected.Unindexed}
				}
			}
		}
		hitCount := min(len(remaining), int(cmp.Or(request.Limit, defaultPageSize)))
		expected.Hits, remaining, expected.NextPageToken = remaining[:hitCount], remaining[hitCount:], response.NextPageToken
		if !proto.Equal(response, &expected) || (len(remaining) == 0) != (len(response.NextPageToken) == 0) {
			f.t.Fatalf("page %d of {%v} is\n%v\nexpected, with %d hits to follow,\n%v", pageIndex, request, response, len(remaining), &expected)
		}
		if len(remaining) == 0 {
			return expected.Version
		}
		request.PageToken = response.NextPageToken
		betweenPages()
	}
}

// checkRefusal expects an error with code whose message contains fragment.
func (f *fixture) checkRefusal(request *quirev1.SearchRequest, code errcode.Code, fragment string) {
	f.t.Helper()
	if _, err := f.coordinators[0].Search(f.t.Context(), request); !errcode.Has(err, code) || !strings.Contains(err.Error(), fragment) {
		f.t.Fatalf("{%.200v} returned %v; expected %s with %q", request, err, code, fragment)
	}
}

func newPathRequest(pattern string) *quirev1.SearchRequest {
	return &quirev1.SearchRequest{Query: &quirev1.SearchRequest_Path{Path: pattern}}
}

func newPrefixRequest(prefix string) *quirev1.SearchRequest {
	return &quirev1.SearchRequest{Query: &quirev1.SearchRequest_Prefix{Prefix: prefix}}
}

func newTextRequest(text string) *quirev1.SearchRequest {
	return &quirev1.SearchRequest{Query: &quirev1.SearchRequest_Text{Text: text}}
}

// enableTables makes s build a table at the first scan of a scope.
func enableTables(t testing.TB, s *server) {
	s.tables.tasks, s.tables.scansPerTable = lifetime.NewGroup(), 1
	t.Cleanup(s.tables.tasks.Stop)
}
