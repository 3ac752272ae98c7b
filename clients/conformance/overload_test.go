package conformance

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/release"
	"github.com/palisade-docs/quire/internal/rpc/api"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

const (
	// The retry budget of every client starts with savedAttemptCount, and earns attemptsPerSecond without successes.
	savedAttemptCount = 200
	attemptsPerSecond = 50
	refusalDuration   = 2 * time.Second
)

// commitRefuser refuses all commits for refusalDuration after the first.
type commitRefuser struct {
	code         errcode.Code
	getStartTime func() time.Time
	refusalCount atomic.Int64
}

func newCommitRefuser(code errcode.Code) *commitRefuser {
	return &commitRefuser{code: code, getStartTime: sync.OnceValue(time.Now)}
}

func (r *commitRefuser) interceptCall(_ context.Context, request proto.Message, forward func() (proto.Message, error)) (proto.Message, error) {
	if _, isCommit := request.(*quirev1.CommitRequest); isCommit && time.Since(r.getStartTime()) < refusalDuration {
		r.refusalCount.Add(1)
		return nil, newInjectedError(r.code)
	}
	return forward()
}

func (s scenario) requireConcurrentPuts(t *testing.T, d *driver, callerCount int) {
	t.Helper()
	requireValues(t, d.runCommand(command{Operation: "concurrent", Prefix: s.prefix, Count: callerCount}), slices.Repeat([]string{""}, callerCount)...)
}

// Without a budget, each caller would send about 12 commits, and a discovery before each.
func testRetryBudget(t *testing.T, s scenario) {
	const callerCount = 100
	for _, code := range []errcode.Code{errcode.Overloaded, errcode.Unavailable} {
		refuser := newCommitRefuser(code)
		d, node := s.connectThroughInterceptor(t, refuser.interceptCall)
		startTime, earlierCount := time.Now(), node.getCallCount(api.GetEndpoints.GetName())
		s.requireConcurrentPuts(t, d, callerCount)
		// The last term covers what the callers' reads have earned.
		const maxRefusalCount = callerCount + savedAttemptCount + attemptsPerSecond*int64(refusalDuration/time.Second) + callerCount/4
		discoveryCount, maxDiscoveryCount := node.getCallCount(api.GetEndpoints.GetName())-earlierCount, 2+2*int(time.Since(startTime)/discoveryInterval)
		t.Logf("code %s: %d refused commits, %d discoveries", code, refuser.refusalCount.Load(), discoveryCount)
		if count := refuser.refusalCount.Load(); count == 0 || count > maxRefusalCount || discoveryCount > maxDiscoveryCount {
			t.Fatalf("expected 1 to %d refused commits, and at most %d discoveries", maxRefusalCount, maxDiscoveryCount)
		}
	}
}

// connectToMockFleet returns a client of two commit gateways and 20 storage nodes, and a count of the commits at the latter.
func (s scenario) connectToMockFleet(t *testing.T, interceptAtGateway, interceptAtStorage interceptFunc) (*driver, func() int) {
	const gatewayCount, nodeCount = 2, 22
	var (
		nodes     []*interceptor
		endpoints atomic.Pointer[[]*quirev1.Endpoint]
		listed    []*quirev1.Endpoint
	)
	for index := range nodeCount {
		intercept := interceptAtStorage
		if index < gatewayCount {
			intercept = interceptAtGateway
		}
		node := s.startInterceptor(t, release.Support{}, func(ctx context.Context, request proto.Message, forward func() (proto.Message, error)) (proto.Message, error) {
			response, err := intercept(ctx, request, forward)
			if discovery, isDiscovery := response.(*quirev1.GetEndpointsResponse); isDiscovery && err == nil {
				discovery.Endpoints = *endpoints.Load()
			}
			return response, err
		})
		nodes, listed = append(nodes, node), append(listed, &quirev1.Endpoint{Address: node.address, IsCommitGateway: index < gatewayCount})
	}
	endpoints.Store(&listed)
	config := s.buildPlaintextConfig(nodes[0].address)
	config.UseDiscovery = true
	return connectDriver(t, s.language, config), func() (commitCount int) {
		for _, node := range nodes[gatewayCount:] {
			commitCount += node.getCallCount(api.Commit.GetName())
		}
		return commitCount
	}
}

// All nodes refuse, so the storage nodes would only forward the load to the leader.
func testOverloadedGateways(t *testing.T, s scenario) {
	const callerCount = 20
	for _, code := range []errcode.Code{errcode.Overloaded, errcode.Unavailable} {
		refuser, storageRefuser := newCommitRefuser(code), newCommitRefuser(code)
		storageRefuser.getStartTime = refuser.getStartTime
		d, _ := s.connectToMockFleet(t, refuser.interceptCall, storageRefuser.interceptCall)
		s.requireConcurrentPuts(t, d, callerCount)
		gatewayCount, storageCount := refuser.refusalCount.Load(), storageRefuser.refusalCount.Load()
		t.Logf("code %s: %d refusals at commit gateways, %d at storage nodes", code, gatewayCount, storageCount)
		// A client tries a storage node in case the unavailable gateways are isolated: Go in each call, the others once a second.
		maxStorageCount := int64(refusalDuration/time.Second) + 2
		if code == errcode.Overloaded {
			maxStorageCount = 0
		} else if s.language == "go" {
			maxStorageCount = gatewayCount
		}
		if gatewayCount == 0 || storageCount > maxStorageCount {
			t.Fatalf("expected refusals at commit gateways, and at most %d at storage nodes", maxStorageCount)
		}
	}
}

func testIsolatedGateways(t *testing.T, s scenario) {
	refuser := newCommitRefuser(errcode.Unavailable)
	refuser.getStartTime = time.Now
	d, getStorageCommitCount := s.connectToMockFleet(t, refuser.interceptCall, forwardCall)
	s.requireConcurrentPuts(t, d, 20)
	if commitCount := getStorageCommitCount(); commitCount < 20 {
		t.Fatalf("the storage nodes have received %d commits, expected at least 20", commitCount)
	}
}

func testRequestDeadline(t *testing.T, s scenario) {
	if s.language == "go" {
		t.Skip("the framed protocol has no deadline; the Go client cancels its calls instead")
	}
	var commitCount, boundedCount atomic.Int64
	d, _ := s.connectThroughInterceptor(t, func(ctx context.Context, request proto.Message, forward func() (proto.Message, error)) (proto.Message, error) {
		if _, isCommit := request.(*quirev1.CommitRequest); isCommit {
			commitCount.Add(1)
			if deadline, isSet := ctx.Deadline(); isSet && time.Until(deadline) <= hangTimeout {
				boundedCount.Add(1)
			}
		}
		return forward()
	})
	d.runCommand(s.newTransaction("put ~/key body"))
	requireEqual(t, "number of commits with a deadline", boundedCount.Load(), max(1, commitCount.Load()))
}

// Every caller overlaps the same recursive delete, whose outcome is unknown.
func testSharedResolution(t *testing.T, s scenario) {
	var isFailing, hasLostReply atomic.Bool
	d, node := s.connectThroughInterceptor(t, func(_ context.Context, request proto.Message, forward func() (proto.Message, error)) (proto.Message, error) {
		_, isCommit := request.(*quirev1.CommitRequest)
		_, isResolution := request.(*quirev1.ResolveOutcomeRequest)
		switch {
		case isFailing.Load() && isCommit && !hasLostReply.Swap(true):
			return nil, newInjectedError(errcode.OutcomeUnknown)
		case isFailing.Load() && (isCommit || isResolution):
			return nil, newInjectedError(errcode.NoSpace)
		case isResolution:
			// The callers overlap.
			time.Sleep(500 * time.Millisecond)
		}
		return forward()
	})
	s.putObject(t, s.prefix+"key", "body")
	isFailing.Store(true)
	requireCode(t, d.tryCommand(s.newTransaction("delete-r ~/")), "outcome_unknown")
	isFailing.Store(false)
	earlierCount := node.getCallCount(api.ResolveOutcome.GetName())
	s.requireConcurrentPuts(t, d, 40)
	// A busy node may refuse the shared call.
	if callCount := node.getCallCount(api.ResolveOutcome.GetName()) - earlierCount; callCount < 1 || callCount > 4 {
		t.Fatalf("40 callers made %d calls of ResolveOutcome, expected 1 to 4", callCount)
	}
}
