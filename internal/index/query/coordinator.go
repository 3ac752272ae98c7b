package query

import (
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/cluster/environment"
	"github.com/palisade-docs/quire/internal/index/extraction/subprocess"
	"github.com/palisade-docs/quire/internal/index/query/querypb"
	"github.com/palisade-docs/quire/internal/rpc/admission"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// maxConcurrentSearches bounds the searches of one flow that a node coordinates, waiting ones included.
const maxConcurrentSearches = 2048

var latencyBuckets = prometheus.ExponentialBuckets(64e-6, 2, 18)

// ObjectSource reads descriptors at a version. *shard.Router implements it.
type ObjectSource interface {
	GetMetered(ctx context.Context, version uint64, keys []string, chargeBytes func(int) error) ([]object.Entry, error)
}

// ChunkSource reads chunks of bodies. *blob.Client implements it.
type ChunkSource interface {
	GetChunk(ctx context.Context, ref object.ChunkRef) ([]byte, error)
}

// Coordinator answers the public searches that arrive at one node.
type Coordinator struct {
	env           environment.Environment
	checkVersion  func(context.Context, uint64) (uint64, error)
	searches      *admission.Queue
	snippets      *snippetBuilder
	searchSeconds *prometheus.HistogramVec
}

// NewCoordinator returns a Coordinator. checkVersion returns the store's version for 0, and
// otherwise its argument, or an error if that is in the future or of another history.
func NewCoordinator(
	env environment.Environment, objects ObjectSource, chunks ChunkSource, extractor *subprocess.Extractor,
	checkVersion func(context.Context, uint64) (uint64, error),
) *Coordinator {
	return &Coordinator{
		env: env, checkVersion: checkVersion, searches: newSlotQueue(env.Metrics, "coordinated searches", maxConcurrentSearches, 0),
		snippets: &snippetBuilder{
			objects: objects, chunks: chunks, extractor: extractor,
			readers: newSlotQueue(env.Metrics, "snippet readers", maxSnippetReaders, 0), workers: newSlotQueue(env.Metrics, "snippet workers", getWorkerCount(), 0),
		},
		searchSeconds: promauto.With(env.Metrics).NewHistogramVec(prometheus.HistogramOpts{
			Name: "quire_query_search_seconds", Help: "Time to answer one page of a search, by result: ok or an error code.", Buckets: latencyBuckets,
		}, []string{"result"}),
	}
}

// Search returns one page of an answer.
func (c *Coordinator) Search(ctx context.Context, request *quirev1.SearchRequest) (response *quirev1.SearchResponse, err error) {
	defer func(start time.Time) {
		result := "ok"
		if err != nil {
			result = string(errcode.From(err).Code)
		}
		c.searchSeconds.WithLabelValues(result).Observe(time.Since(start).Seconds())
	}(time.Now())
	defer recoverPanic(&err)
	p, err := newPlan(request)
	if err != nil {
		return nil, err
	}
	flow := admission.NewFlow(getPrincipalName(ctx), p.keyRange.Start)
	ticket, err := c.searches.TryAdmit(flow, admission.SlotCost)
	if err != nil {
		return nil, err
	}
	defer c.searches.Release(ticket)
	if p.keyRange.IsEmpty() {
		// The query contradicts its scope, so the empty answer is exact at every version.
		version, err := c.checkVersion(ctx, p.minVersion)
		if err != nil {
			return nil, err
		}
		return &quirev1.SearchResponse{Version: version}, nil
	}
	// Without a minimum, this only ensures that no forced recovery has cut this node off.
	if _, err := c.checkVersion(ctx, max(p.minVersion, keyspace.InitialVersion)); err != nil {
		return nil, err
	}
	if p.token != nil {
		if _, err := c.checkVersion(ctx, p.token.Version); err != nil {
			return nil, err
		}
	}
	hits, state, err := runSearch(ctx, c.env, p)
	if err != nil {
		return nil, err
	}
	if response, err = buildResponse(p, state, hits); err == nil && request.WithSnippets && p.textQuery != nil {
		c.snippets.addSnippets(ctx, flow, p.textQuery, response)
	}
	return response, err
}

// buildResponse advances state, which describes the earlier pages, past hits.
func buildResponse(p *plan, state *querypb.PageToken, hits []*querypb.Hit) (response *quirev1.SearchResponse, err error) {
	response = &quirev1.SearchResponse{Version: state.Version, Total: state.Total, TotalBytes: state.TotalBytes, Hits: make([]*quirev1.SearchHit, len(hits))}
	statistics := decodeStatistics(state.Statistics)
	response.Unindexed, response.UnindexedByReason = statistics.CountSkipped(), statistics.SkippedCounts
	for index, hit := range hits {
		response.Hits[index] = &quirev1.SearchHit{Key: hit.Key, Size: hit.Size, Version: hit.Version, Score: hit.Score, WriteTimeMs: hit.WriteTimeMs}
	}
	if state.ReturnedCount += uint64(len(hits)); state.ReturnedCount < state.Total && len(hits) > 0 {
		last := hits[len(hits)-1]
		state.LastHit = &querypb.Hit{Key: last.Key, Score: last.Score, WriteTimeMs: last.WriteTimeMs}
		state.TermsVersionChecksum = termsVersionChecksum
		response.NextPageToken, err = p.encodeToken(state)
	}
	return response, err
}
