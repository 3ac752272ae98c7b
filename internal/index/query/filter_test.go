package query

import (
	"context"
	"fmt"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/index/attributes"
	"github.com/palisade-docs/quire/internal/index/bindings"
	"github.com/palisade-docs/quire/internal/index/generation"
	"github.com/palisade-docs/quire/internal/index/query/querypb"
	"github.com/palisade-docs/quire/internal/index/segment"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

func drawMetadata(random *rand.Rand) map[string]string {
	metadata := map[string]string{}
	for range random.IntN(3) {
		// The last two pairs have equal signatures.
		pair := drawElement(random, [2]string{"owner", "ann"}, [2]string{"owner", "Ann"}, [2]string{"note", ""}, [2]string{"a", "bc"}, [2]string{"ab", "c"})
		metadata[pair[0]] = pair[1]
	}
	return metadata
}

func drawHeader(random *rand.Rand) object.Descriptor {
	header := object.Descriptor{
		ContentType: drawElement(random, "text/plain", "Text/Plain; charset=utf-8", "text/x-go", "image/png", "imagery/png", "malformed", ""),
		WriteTimeMs: drawElement(random, random.Uint64N(8), random.Uint64N(8), object.MaxWriteTimeMs-random.Uint64N(2)), Metadata: drawMetadata(random),
	}
	if random.IntN(2) == 0 {
		header.Metadata[drawElement(random, "comment", "comment", "s3:digests")] = strings.Repeat("x", 100+random.IntN(30))
	}
	return header
}

func drawFilter(random *rand.Rand) *quirev1.SearchFilter {
	filter := &quirev1.SearchFilter{}
	for range random.IntN(3) {
		switch random.IntN(5) {
		case 0:
			filter.ContentTypes = drawElement(random, []string{"text/plain"}, []string{"TEXT/*"}, []string{"text/x-go", "image/*"}, []string{"text/x-g"})
		case 1:
			filter.MinSize = random.Uint64N(6)
			filter.MaxSize = drawElement(random, nil, new(filter.MinSize+random.Uint64N(8)))
		case 2:
			filter.ModifiedSinceMs = drawElement(random, 0, random.Uint64N(8), object.MaxWriteTimeMs)
			filter.ModifiedBeforeMs = drawElement(random, nil, new(filter.ModifiedSinceMs+random.Uint64N(4)))
		default:
			filter.Metadata = drawMetadata(random)
		}
	}
	return filter
}

func encodeAttributes(t *testing.T, header object.Descriptor) string {
	metadata, err := header.DecodeScalarFields(header.Append(nil))
	if err != nil {
		t.Fatal(err)
	}
	return attributes.AddMetadata(attributes.EncodeContentType(header.ContentType), metadata)
}

func matchReferenceFilter(filter *quirev1.SearchFilter, stored storedObject) bool {
	if filter == nil {
		return true
	}
	for name, expected := range filter.Metadata {
		if value, exists := stored.header.Metadata[name]; !exists || value != expected {
			return false
		}
	}
	hasType := len(filter.ContentTypes) == 0 || slices.ContainsFunc(filter.ContentTypes, func(pattern string) bool {
		isMatch, _ := path.Match(strings.ToLower(pattern), strings.ToLower(strings.Split(stored.header.ContentType, ";")[0]))
		return isMatch
	})
	size, timeMs := uint64(len(stored.body)), stored.header.WriteTimeMs
	return hasType && size >= filter.MinSize && (filter.MaxSize == nil || size <= *filter.MaxSize) &&
		timeMs >= filter.ModifiedSinceMs && (filter.ModifiedBeforeMs == nil || timeMs < *filter.ModifiedBeforeMs)
}

func TestInvalidFiltersAreRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, request := newFixture(t), newPrefixRequest("")
		f.commitWrites(map[string]string{"a": "red", "b": "red"})
		f.advanceAllPartitions()
		for fragment, filter := range map[string]*quirev1.SearchFilter{
			`"pdf"`:               {ContentTypes: []string{"pdf"}},
			"without parameters":  {ContentTypes: []string{"text/plain; charset=utf-8"}},
			`"image/p*"`:          {ContentTypes: []string{"image/p*"}},
			"min_size 1":          {MinSize: 1, MaxSize: new(uint64(0))},
			"modified_since_ms 2": {ModifiedSinceMs: 2, ModifiedBeforeMs: new(uint64(1))},
			"not indexed":         {Metadata: map[string]string{"s3:expires": "0"}},
			"UTF-8":               {Metadata: map[string]string{"owner": "\xff"}},
		} {
			request.Filter = filter
			f.checkRefusal(request, errcode.InvalidArgument, fragment)
		}
		request.Filter = &quirev1.SearchFilter{ContentTypes: slices.Repeat([]string{"a/b"}, 33)}
		f.checkRefusal(request, errcode.TooLarge, "33 content types")
		request.Filter, request.Order = nil, 3
		f.checkRefusal(request, errcode.InvalidArgument, "order 3")

		request.Order, request.Limit = defaultOrder, 1
		page, err := f.coordinators[0].Search(t.Context(), request)
		if err != nil {
			t.Fatal(err)
		}
		request.PageToken, request.Filter = page.NextPageToken, &quirev1.SearchFilter{MinSize: 1}
		f.checkRefusal(request, errcode.InvalidArgument, "page_token")
		request.Filter, request.Order = nil, quirev1.SearchOrder_SEARCH_ORDER_NEWEST_FIRST
		f.checkRefusal(request, errcode.InvalidArgument, "page_token")
	})
}

type unavailableSource struct{}

func (unavailableSource) GetMetered(context.Context, uint64, []string, func(int) error) ([]object.Entry, error) {
	return nil, errcode.New(errcode.Unavailable, "no replica answers")
}

func TestLargeMetadataHasBoundedMemoryAndIsNeverAssumedToMatch(t *testing.T) {
	encoded := encodeAttributes(t, object.Descriptor{Metadata: map[string]string{"owner": "ann", "comment": strings.Repeat("x", 8000)}})
	loader := bindings.NewLoader(nil, 1)
	for index := range maxUnverifiedCount + 1 {
		loader.Add(bindings.Binding{Key: fmt.Sprintf("%06d", index), Version: 1, Attributes: encoded})
	}
	partition := &testPartition{id: 1, keyRange: keyspace.FullRange, catalog: generation.NewCatalog(), set: loader.Finish()}
	defer partition.catalog.Close()
	if objectBytes := partition.set.GetMemoryBytes() / maxUnverifiedCount; objectBytes > 100 {
		t.Errorf("the index has %d bytes for each object, expected at most 100", objectBytes)
	}
	partition.publishFrom(1)
	synctest.Test(t, func(t *testing.T) {
		s := newServer(nil, partition.catalog)
		s.objects = unavailableSource{}
		for prefix, code := range map[string]errcode.Code{"": errcode.TooLarge, "0001": errcode.IndexUnavailable} {
			_, err := s.handleRequest(t.Context(), &querypb.PartitionRequest{
				PartitionId: 1, Range: topology.EncodeRange(keyspace.NewPrefixRange(prefix)), Version: 1, Limit: 1,
				Filter: &quirev1.SearchFilter{Metadata: map[string]string{"owner": "ann"}},
			})
			if !errcode.Has(err, code) {
				t.Errorf("the prefix %q returned %v, expected %s", prefix, err, code)
			}
		}
	})
}

// constantSource has one descriptor under every key.
type constantSource object.Descriptor

func (s *constantSource) GetMetered(_ context.Context, _ uint64, keys []string, _ func(int) error) ([]object.Entry, error) {
	return slices.Repeat([]object.Entry{{Descriptor: (*object.Descriptor)(s).Append(nil)}}, len(keys)), nil
}

func TestLargeMetadataMatchesAfterAnotherSearchBetweenTheSteps(t *testing.T) {
	descriptor, writer := object.Descriptor{Metadata: map[string]string{"owner": "ann", "comment": strings.Repeat("x", 8000)}}, segment.NewWriter()
	writer.AddBytes(1, []byte("red"), textContentType)
	finished, err := writer.Finish()
	if err != nil {
		t.Fatal(err)
	}
	put := bindings.Binding{Key: "a", Version: 2, Document: 1, Attributes: encodeAttributes(t, descriptor)}
	set, catalog := bindings.NewLoader(nil, 1).Finish().Apply([]bindings.Change{{Binding: put}}, 4), generation.NewCatalog()
	defer catalog.Close()
	catalog.Publish(1, generation.KindText, &generation.Generation{Range: keyspace.FullRange, From: 1, Through: 4, Bindings: set, Segments: []*segment.Segment{finished}})
	s := newServer(nil, catalog)
	s.objects = (*constantSource)(&descriptor)
	var response *querypb.PartitionResponse
	for _, request := range []*querypb.PartitionRequest{{Version: 2, Step: querypb.Step_STEP_STATISTICS}, {Version: 3}, {Version: 2}} {
		request.PartitionId, request.Range, request.Text, request.Limit = 1, topology.EncodeRange(keyspace.FullRange), "red", 1
		request.Filter = &quirev1.SearchFilter{Metadata: map[string]string{"owner": "ann"}}
		if response, err = s.handleRequest(t.Context(), request); err != nil {
			t.Fatal(err)
		}
	}
	if response.Total != 1 {
		t.Errorf("the search has %d matches, expected 1", response.Total)
	}
}
