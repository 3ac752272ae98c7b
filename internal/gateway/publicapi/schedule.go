package publicapi

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/tracing"
	"github.com/palisade-docs/quire/internal/gateway"
	"github.com/palisade-docs/quire/internal/rpc/admission"
	"github.com/palisade-docs/quire/internal/rpc/api"
	"github.com/palisade-docs/quire/internal/rpc/auth"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// Estimates of the processor time that a call causes on all nodes. They need only be right within a
// small factor, since the scheduler follows latencies. See journal/neighbors.md.
const (
	callCost = 30 * time.Microsecond
	// Commits share log entries, and pins do not.
	commitCost   = 50 * time.Microsecond
	logEntryCost = 300 * time.Microsecond
	// itemCost is that of each read of a call.
	itemCost = 5 * time.Microsecond
	// putCost is that of storing and tokenizing a small body.
	putCost    = 25 * time.Microsecond
	searchCost = time.Millisecond
	watchCost  = 100 * time.Microsecond
	// A byte of a request is stored three times. A byte of a body is only copied, and other responses are built.
	requestByteCost  = 15 * time.Nanosecond
	bodyByteCost     = 4 * time.Nanosecond
	responseByteCost = 8 * time.Nanosecond
	// A call whose work does not show in its messages costs its duration, up to maxTimedCost.
	maxTimedCost = 50 * time.Millisecond

	maxSmallCallBytes  = 256 << 10
	maxSmallWriteCount = 256
)

type sizedMessage interface{ SizeVT() int }

// GetScheduler returns the scheduler of the calls.
func (s *Server) GetScheduler() *admission.Scheduler { return s.scheduler }

// scheduleHandler puts handler behind the scheduler, if its method is one that a tenant's token may call.
func scheduleHandler[Request, Response any](s *Server, methodName string, handler handlerFunc[Request, Response]) handlerFunc[Request, Response] {
	if getRule(methodName).rights&(auth.RightRead|auth.RightWrite) == 0 {
		return handler
	}
	return func(ctx context.Context, request *Request) (response *Response, err error) {
		requestBytes := any(request).(sizedMessage).SizeVT()
		span := tracing.StartSpan(ctx, "gateway.scheduler")
		grant, err := s.scheduler.StartRequest(ctx, classifyRequest(getPrincipalName(ctx), request, requestBytes))
		span.End()
		if err != nil {
			return nil, errcode.New(errcode.Overloaded, "%s", errcode.From(err).Message)
		}
		defer func() {
			latency, responseBytes := time.Since(grant.StartTime), any(response).(sizedMessage).SizeVT()
			s.scheduler.FinishRequest(grant, latency, estimateCost(request, requestBytes, responseBytes, latency)+admission.TakeCost(ctx))
		}()
		return handler(ctx, request)
	}
}

func classifyRequest(principalName string, message any, requestBytes int) admission.Request {
	request, key := admission.Request{Class: admission.ClassOther, MinCost: estimateCost(message, requestBytes, 0, 0)}, ""
	switch message := message.(type) {
	case *quirev1.ReadRequest:
		key, request.Class = api.GetFirstKey(message), admission.ClassRead
		request.HasTurn, request.IsContinuation = message.TurnHoldMs != 0 || message.DirectMinVersion != 0, message.TurnTicket != 0
	case *quirev1.CommitRequest:
		key, request.Class = gateway.GetFirstWrittenKey(message), admission.ClassCommit
		if len(message.Writes) > maxSmallWriteCount || slices.ContainsFunc(message.Writes, gateway.IsRecursiveWrite) {
			request.Class = admission.ClassBulk
		}
		// A member of a group that arrived after the others would be refused for a newer write, and be sent again.
		request.HasTurn = message.TurnTicket != 0
		request.IsContinuation = request.HasTurn || message.GuardGroup != 0 || message.WriteGroup != nil
	case *quirev1.ReadBodyRequest:
		if key = message.Key; message.Length == 0 || message.Length > maxSmallCallBytes {
			request.Class, request.IsTransfer, request.IsCostlyToRepeat = admission.ClassBulk, true, message.Offset > 0
		}
	case *quirev1.ReadChunksRequest:
		request.Class, request.IsTransfer = admission.ClassBulk, true
	case *quirev1.SetHoldRequest:
		request.IsContinuation = message.Action != quirev1.SetHoldRequest_ACTION_CREATE
	case *quirev1.UploadPartRequest:
		request.IsTransfer = requestBytes > maxSmallCallBytes
	case *quirev1.SearchRequest:
		key = cmp.Or(message.Scope, message.GetPrefix(), message.GetPath())
	case *quirev1.TakeTurnRequest:
		request.IsContinuation = message.RenewedTicket != 0
	case *quirev1.ResolveVersionsRequest, *quirev1.EndTurnRequest, *quirev1.UnpinSnapshotRequest, *quirev1.RenewUploadRequest, *quirev1.FinishUploadRequest:
		request.IsContinuation = true
	}
	if requestBytes > maxSmallCallBytes {
		request.Class, request.IsCostlyToRepeat = admission.ClassBulk, true
	}
	request.Flow = admission.NewFlow(principalName, key)
	return request
}

func estimateCost(message any, requestBytes, responseBytes int, latency time.Duration) time.Duration {
	cost, byteCost := callCost+time.Duration(requestBytes)*requestByteCost, responseByteCost
	switch message := message.(type) {
	case *quirev1.ReadRequest:
		if cost += time.Duration(len(message.Gets)+len(message.Lists)) * itemCost; len(message.Lists) == 0 {
			byteCost = bodyByteCost
		}
	case *quirev1.ReadBodyRequest, *quirev1.ReadChunksRequest:
		byteCost = bodyByteCost
	case *quirev1.CommitRequest:
		cost += commitCost + time.Duration(len(message.Reads))*itemCost
		for _, write := range message.Writes {
			if write.GetPut() != nil {
				cost += putCost
			}
		}
	case *quirev1.PinSnapshotRequest, *quirev1.SetHoldRequest, *quirev1.UnpinSnapshotRequest, *quirev1.RenewUploadRequest, *quirev1.ResolveOutcomeRequest:
		cost += logEntryCost
	case *quirev1.ResolveVersionsRequest:
		cost += time.Duration(len(message.Turns)) * itemCost
	case *quirev1.WatchRequest:
		cost += watchCost
	case *quirev1.SearchRequest:
		if message.MinVersion != 0 {
			latency /= 16 // Most of it is the wait for that version.
		}
		cost += searchCost + min(latency, maxTimedCost)
	case *quirev1.ScanVersionsRequest, *quirev1.ListVersionsRequest, *quirev1.ListChangesRequest, *quirev1.ListWritesRequest, *quirev1.GetUsageRequest, *quirev1.ListUsageRequest:
		cost += min(latency, maxTimedCost)
	}
	return cost + time.Duration(responseBytes)*byteCost
}
