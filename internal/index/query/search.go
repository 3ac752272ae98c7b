package query

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/cluster/environment"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/index/generation"
	"github.com/palisade-docs/quire/internal/index/query/querypb"
	"github.com/palisade-docs/quire/internal/rpc/admission"
)

const (
	maxParallelCalls = 64
	// callTimeout applies to a call in addition to its wait for a version.
	callTimeout = queueTimeout + evaluationTimeout + time.Second
	// catchUpWaitMs is how long lagging partitions get to reach a version that the others cover.
	catchUpWaitMs = 1000
	// silenceCheckDelay is the silence after which a call to a builder that is reported down ends.
	silenceCheckDelay = 500 * time.Millisecond
)

// search is the state of one page's calls.
type search struct {
	env   environment.Environment
	plan  *plan
	parts []*part
	// state has the version, the totals and the statistics of the answer, once they are known.
	state *querypb.PageToken
	// ranking has the hits of a ranked search's large responses.
	ranking hitRanking
	// hasLostVersion is set if a partition dropped the version that it had offered for a first page.
	hasLostVersion atomic.Bool
	// hasPredecessorFailed is set if a predecessor was unavailable.
	hasPredecessorFailed atomic.Bool
}

// part is the part of a search that lies in one partition.
type part struct {
	partitionID   uint64
	builder       topology.NodeID
	keyRange      keyspace.Range
	isPredecessor bool
	// limit is the hit limit of the next call, and response the result of the last.
	limit    int
	response *querypb.PartitionResponse
}

// newSearch splits the plan's range over the partitions, in key order.
func newSearch(env environment.Environment, p *plan, usesPredecessors bool) (*search, error) {
	s := &search{env: env, plan: p, state: p.token}
	if p.token == nil {
		s.state = &querypb.PageToken{}
	}
	coveredEnd := p.keyRange.Start
	for _, serving := range listServingParts(env.View.GetState().Map, p.keyRange, usesPredecessors) {
		if serving.keyRange.Start != coveredEnd {
			break
		}
		coveredEnd = serving.keyRange.End
		if isFinished := p.token != nil && !p.isRanked() && coveredEnd <= p.token.LastHit.Key; !isFinished {
			s.parts = append(s.parts, serving)
		}
	}
	if coveredEnd != p.keyRange.End {
		return nil, errcode.New(errcode.IndexUnavailable, "no index partition starts at key %q; see `quire index status`", coveredEnd)
	}
	return s, nil
}

// listServingParts divides keyRange over the partitions that answer for it, in key order. If
// usesPredecessors, those of a partition answer instead of it.
func listServingParts(clusterMap *topology.Map, keyRange keyspace.Range, usesPredecessors bool) []*part {
	var parts []*part
	for _, partition := range clusterMap.IndexPartitions {
		overlap := topology.DecodeRange(partition.Range).Intersect(keyRange)
		if overlap.IsEmpty() {
			continue
		}
		if len(partition.Predecessors) == 0 || !usesPredecessors {
			parts = append(parts, &part{partitionID: partition.Id, builder: partition.Builder, keyRange: overlap})
			continue
		}
		for _, predecessor := range partition.Predecessors {
			if inherited := topology.DecodeRange(predecessor.Range).Intersect(overlap); !inherited.IsEmpty() {
				parts = append(parts, &part{partitionID: predecessor.Id, builder: predecessor.Builder, keyRange: inherited, isPredecessor: true})
			}
		}
	}
	return parts
}

// runSearch returns the hits of one page and the state of the answer. A predecessor may be evicted before the map
// drops it, so its successors are asked next, without another wait.
func runSearch(ctx context.Context, env environment.Environment, p *plan) (hits []*querypb.Hit, state *querypb.PageToken, firstError error) {
	for usesPredecessors := true; ; usesPredecessors, p.maxWaitMs = false, 1 {
		s, err := newSearch(env, p, usesPredecessors)
		if err != nil {
			return nil, nil, err
		}
		if hits, err = s.collectPage(ctx); err == nil {
			return hits, s.state, nil
		}
		if firstError = cmp.Or(firstError, err); !s.hasPredecessorFailed.Load() {
			return nil, nil, firstError
		}
	}
}

func (s *search) collectPage(ctx context.Context) ([]*querypb.Hit, error) {
	collect := s.collectOrderedPage
	if s.plan.isRanked() {
		collect = s.collectRankedPage
	}
	hits, err := collect(ctx)
	if s.hasLostVersion.Load() {
		// A long wait for one partition can outlast the history of another.
		s.state = &querypb.PageToken{}
		s.shortenWait()
		return collect(ctx)
	}
	return hits, err
}

func (s *search) shortenWait() {
	s.plan.maxWaitMs = min(uint64(getMaxWait(s.plan.maxWaitMs).Milliseconds()), catchUpWaitMs)
}

// runStep runs step in all parts at the answer's version, which it first chooses if there is none.
//
// With one part, or a cheap step, the step runs in the round trip that reports the coverage, and
// again only where the partition's newest version was not the chosen one.
func (s *search) runStep(ctx context.Context, step querypb.Step) error {
	if s.state.Version != 0 {
		return s.callParts(ctx, s.parts, step)
	}
	firstStep := querypb.Step_STEP_COVERAGE
	if len(s.parts) == 1 || s.plan.glob == "" && s.plan.filter == nil && !s.plan.isRanked() {
		firstStep = step
	}
	if err := s.chooseVersion(ctx, firstStep); err != nil {
		return err
	}
	var outdated []*part
	for _, candidate := range s.parts {
		if candidate.response.Version != s.state.Version {
			outdated = append(outdated, candidate)
		}
	}
	return s.callParts(ctx, outdated, step)
}

// chooseVersion sets the answer's version to the newest that all parts cover.
func (s *search) chooseVersion(ctx context.Context, step querypb.Step) error {
	for attempt := 0; ; attempt++ {
		if err := s.callParts(ctx, s.parts, step); err != nil {
			return err
		}
		if len(s.parts) == 1 {
			s.state.Version = s.parts[0].response.Version
			return nil
		}
		common := s.parts[0].getCoverage()
		leading := s.parts[0]
		for _, candidate := range s.parts[1:] {
			coverage := candidate.getCoverage()
			common = common.Intersect(coverage)
			if getLastFrom(coverage) > getLastFrom(leading.getCoverage()) {
				leading = candidate
			}
		}
		if version := common.GetNewest(); version >= max(s.plan.minVersion, 1) {
			s.state.Version = version
			return nil
		}
		// Some partition has not reached the start of the leading one's last interval.
		target := getLastFrom(leading.getCoverage())
		if attempt > 0 {
			return errcode.New(errcode.IndexUnavailable, "%s covers recent versions only from %d, and the partitions have no version in common", leading, target)
		}
		s.plan.minVersion = max(s.plan.minVersion, target)
		s.shortenWait()
	}
}

func getLastFrom(coverage generation.Coverage) uint64 {
	if len(coverage) == 0 {
		return 0
	}
	return coverage[len(coverage)-1].From
}

func (p *part) getCoverage() generation.Coverage {
	intervals := make([]generation.Interval, len(p.response.Coverage))
	for index, interval := range p.response.Coverage {
		intervals[index] = generation.Interval{From: interval.From, Through: interval.Through}
	}
	return generation.NewCoverage(intervals)
}

func (p *part) String() string {
	return fmt.Sprintf("index partition %d on node %d", p.partitionID, p.builder)
}

// callParts calls all parts at once. The parts of one builder may then time out in its queues behind each other. So if it has
// answered one, those that it has refused are called again, one at a time.
func (s *search) callParts(ctx context.Context, parts []*part, step querypb.Step) error {
	if len(parts) == 1 {
		return s.callPart(ctx, parts[0], step)
	}
	partCounts := map[topology.NodeID]int{}
	for _, target := range parts {
		partCounts[target.builder]++
	}
	var mutex sync.Mutex
	refusedParts := map[topology.NodeID][]*part{}
	err := callConcurrently(ctx, slices.Values(parts), func(ctx context.Context, target *part) error {
		err := s.callPart(ctx, target, step)
		// The hits of a response may already be in the ranking.
		if !errcode.Has(err, errcode.Overloaded) || target.response != nil {
			return err
		}
		mutex.Lock()
		defer mutex.Unlock()
		if refusedParts[target.builder] = append(refusedParts[target.builder], target); len(refusedParts[target.builder]) == partCounts[target.builder] {
			return err
		}
		return nil
	})
	if err != nil {
		return err
	}
	return callConcurrently(ctx, maps.Values(refusedParts), func(ctx context.Context, targets []*part) error {
		for _, target := range targets {
			if err := s.callPart(ctx, target, step); err != nil {
				return err
			}
		}
		return nil
	})
}

// callConcurrently cancels the other calls at the first error.
func callConcurrently[T any](ctx context.Context, arguments iter.Seq[T], call func(context.Context, T) error) error {
	calls, callContext := errgroup.WithContext(ctx)
	calls.SetLimit(maxParallelCalls)
	for argument := range arguments {
		calls.Go(func() error { return call(callContext, argument) })
	}
	return calls.Wait()
}

const (
	// decodedHitBytes is the memory of a hit besides its encoding.
	decodedHitBytes = 128
	// The hits of one partition are charged to the request if they exceed maxUnreservedHitBytes.
	maxUnreservedHitBytes = 64 << 10
)

// cancelOnceDown lets the caller retry at the next builder. The connection to a silent one fails seconds after the failover.
func (s *search) cancelOnceDown(ctx context.Context, builder topology.NodeID, cancel context.CancelFunc) {
	defer cancel()
	for state := s.env.View.GetState(); !state.IsDown(builder) || s.env.Peers.GetPeer(builder).HasReceivedWithin(silenceCheckDelay); state = s.env.View.GetState() {
		select {
		case <-state.Superseded:
		case <-ctx.Done():
			return
		}
	}
}

func (s *search) callPart(parent context.Context, target *part, step querypb.Step) (err error) {
	defer recoverPanic(&err)
	request := &querypb.PartitionRequest{
		PartitionId: target.partitionID, Range: topology.EncodeRange(target.keyRange), Step: step, Glob: s.plan.glob, Text: s.plan.text,
		Version: s.state.Version, Limit: uint32(target.limit), After: s.state.LastHit, Statistics: s.state.Statistics,
		PrincipalName: getPrincipalName(parent), SearchStart: []byte(s.plan.keyRange.Start),
		HasOtherPartitions: len(s.parts) > 1, IsLaterPage: s.plan.token != nil, Filter: s.plan.filter, Order: s.plan.order,
	}
	timeout := callTimeout
	if len(request.Filter.GetMetadata()) > 0 {
		timeout += evaluationTimeout
	}
	if request.Version == 0 && s.plan.minVersion != 0 {
		request.MinVersion, request.MaxWaitMs = s.plan.minVersion, s.plan.maxWaitMs
		timeout += getMaxWait(request.MaxWaitMs)
	} else if request.IsLaterPage {
		timeout += restoreTimeout
	}
	ctx, cancel := context.WithTimeout(parent, timeout)
	defer cancel()
	defer time.AfterFunc(silenceCheckDelay, func() { s.cancelOnceDown(ctx, target.builder, cancel) }).Stop()
	if target.response, err = partitionMethod.Call(ctx, s.env.Peers.GetPeer(target.builder), request); err == nil {
		byteCount := measureHits(target.response.Hits)
		if byteCount <= maxUnreservedHitBytes {
			return nil
		}
		if s.plan.isRanked() && len(s.parts) > 1 && request.Version != 0 {
			byteCount = s.ranking.mergeHits(target.response, s.plan.order, s.plan.limit)
		}
		if byteCount == 0 {
			return nil
		}
		return admission.ReserveAllocatedMemory(ctx, byteCount)
	}
	switch cause := errcode.From(err); {
	case cause.Code == errcode.InvalidArgument || cause.Code == errcode.TooLarge:
		return cause
	case cause.Code == errcode.Overloaded:
		return &errcode.Error{Code: errcode.Overloaded, IsLasting: true, Message: fmt.Sprintf("%s: %s", target, cause.Message)}
	case cause.Code == errcode.SnapshotTooOld && request.IsLaterPage:
		return errcode.New(errcode.SnapshotTooOld, "%s no longer has version %d of page_token; start the search again", target, request.Version)
	default:
		if cause.Code == errcode.SnapshotTooOld {
			s.hasLostVersion.Store(true)
		}
		if target.isPredecessor && !errors.Is(parent.Err(), context.Canceled) {
			s.hasPredecessorFailed.Store(true)
		}
		return errcode.New(errcode.IndexUnavailable, "%s: %s", target, cause.Message)
	}
}
