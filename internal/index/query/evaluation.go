package query

import (
	"context"
	"errors"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/processor"
	"github.com/palisade-docs/quire/internal/index/attributes"
	"github.com/palisade-docs/quire/internal/index/bindings"
	"github.com/palisade-docs/quire/internal/index/generation"
	"github.com/palisade-docs/quire/internal/index/query/querypb"
	"github.com/palisade-docs/quire/internal/index/segment"
	"github.com/palisade-docs/quire/internal/rpc/admission"
)

// evaluation is the state of one request in one partition.
type evaluation struct {
	entryFilter
	request  *querypb.PartitionRequest
	response *querypb.PartitionResponse
	view     *bindings.View
	// overlay represents view, or is nil.
	overlay *bindings.Overlay
	// matches is the result of an earlier step of the search, or nil.
	matches     *textMatches
	workerCount int
	processors  *processor.Pool
}

// evaluateRequest fills e.response, whose version g covers.
func (s *server) evaluateRequest(ctx context.Context, selector generation.Selector, g *generation.Generation, e *evaluation) (err error) {
	request := e.request
	if request.Limit == 0 && request.After != nil {
		return nil // The request only renews the lease.
	}
	if e.filter, err = attributes.NewFilter(request.Filter); err == nil && e.filter.HasMetadata() {
		err = s.verifyMetadata(ctx, selector, g, e)
	}
	if err == nil {
		e.processors.RunTask(func() { err = s.runEvaluation(ctx, selector, g, e) })
	}
	return err
}

// verifyMetadata sets e.view and prepares e.entryFilter for it. It holds no processor while it reads from the shards.
func (s *server) verifyMetadata(ctx context.Context, selector generation.Selector, g *generation.Generation, e *evaluation) (err error) {
	ctx, cancel := context.WithTimeout(ctx, evaluationTimeout)
	defer cancel()
	e.processors.RunTask(func() {
		e.view = g.Bindings.GetView(e.response.Version, selector.Range)
		err = e.collectUnverifiedEntries(ctx, e.view, e.request.Glob)
	})
	if errors.Is(err, context.DeadlineExceeded) {
		return newEvaluationTimeoutError()
	} else if err != nil {
		return err
	}
	return e.verifyEntries(ctx, s.objects, e.response.Version)
}

func newEvaluationTimeoutError() error {
	return errcode.New(errcode.TooLarge, "the query ran for more than %v; narrow its scope or make it more specific", evaluationTimeout)
}

// prepareView sets e.view, and e.matches or e.overlay if either is available.
func (s *server) prepareView(selector generation.Selector, g *generation.Generation, e *evaluation) {
	request := e.request
	// The first step of every search reads the segments, so that a repeated search detects their damage.
	if request.Text != "" && request.Step != querypb.Step_STEP_STATISTICS {
		if e.matches = s.matches.getMatches(newMatchKey(g, e)); e.matches != nil {
			e.view = e.matches.view
			return
		}
	}
	if e.view == nil {
		e.view = g.Bindings.GetView(e.response.Version, selector.Range)
	}
	// The old version of a later page would be costly to derive, and so would the next current one.
	if (request.Text != "" || request.Glob != "") && !request.IsLaterPage && e.view.GetTotals().Count >= s.minKeysPerWorker {
		e.overlay = s.tables.findOverlay(selector, e.view)
	}
}

func (s *server) runEvaluation(ctx context.Context, selector generation.Selector, g *generation.Generation, e *evaluation) (err error) {
	defer func(startTime time.Time) {
		duration := time.Since(startTime)
		s.evaluationSeconds.WithLabelValues(selector.Kind.String()).Observe(duration.Seconds())
		s.catalog.AddSearchTime(selector, duration*time.Duration(e.workerCount)/time.Duration(getScanProcessorCount()))
	}(time.Now())
	ctx, cancel := context.WithTimeout(ctx, evaluationTimeout)
	defer cancel()
	s.prepareView(selector, g, e)
	if needsFullScan(e.request) {
		ticket := s.acquireExtraWorkers(getRequestFlow(e.request), e.view)
		defer s.scanLane.workers.Release(ticket)
		e.workerCount += int(ticket.GetCost() / admission.SlotCost)
	}
	earlierReadDuration := segment.SumSlowReadDurations(g.Segments)
	if selector.Kind == generation.KindText {
		err = s.evaluateText(ctx, g, e)
	} else {
		err = e.evaluatePath(ctx)
	}
	switch {
	case errors.Is(err, segment.ErrCorrupt):
		s.catalog.ReportCorruption(selector.PartitionID, err)
		return errcode.New(errcode.IndexUnavailable, "the text index is damaged and will be rebuilt: %v", err)
	case errors.Is(err, context.DeadlineExceeded):
		if duration := segment.SumSlowReadDurations(g.Segments) - earlierReadDuration; duration > evaluationTimeout/2 {
			return errcode.New(errcode.IndexUnavailable, "reads of the text index stalled for %v; retry, and check the node's disk", duration.Round(time.Millisecond))
		}
		return newEvaluationTimeoutError()
	}
	return err
}
