package quire_test

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/codec"
	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/release"
	"github.com/palisade-docs/quire/internal/rpc/api"
	"github.com/palisade-docs/quire/internal/rpc/transport"
	"github.com/palisade-docs/quire/internal/testing/simnet"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

const (
	mockSnapshot      = 100
	mockLeaseMs       = 60_000
	mockClientAddress = "client:1"
)

// testingT is the part of *testing.T that *rapid.T also has.
type testingT interface {
	Helper()
	Fatalf(format string, arguments ...any)
	Cleanup(func())
}

// mockCall is one request that a mock gateway received.
type mockCall struct {
	gatewayIndex int
	method       string
	request      any
}

// interceptor replaces the handling of a call. serve runs the default handler.
type interceptor func(ctx context.Context, call mockCall, serve func() (any, error)) (any, error)

// mockCluster is a set of gateways on a simulated network, for the replies and the timings that a
// real cluster cannot be made to give. Its store never changes: a commit only gets an outcome.
type mockCluster struct {
	network   *simnet.Network
	addresses []string
	// otherMemberCount is the number of trailing addresses that are not commit gateways.
	otherMemberCount int

	mutex  sync.Mutex
	keys   []string
	bodies map[string][]byte
	// pageItemCount ends pages early if it is positive.
	pageItemCount int
	outcomes      map[string]*quirev1.Outcome
	calls         []mockCall
	intercept     interceptor
}

// startMockCluster gives the first gateways the releases of supports, and the others this one.
func startMockCluster(t testingT, gatewayCount int, supports ...release.Support) *mockCluster {
	m := &mockCluster{network: simnet.New(1), outcomes: map[string]*quirev1.Outcome{}}
	for index := range gatewayCount {
		m.addresses = append(m.addresses, fmt.Sprintf("gateway%d:7400", index))
	}
	for index, address := range m.addresses {
		server := transport.NewServer(slog.New(slog.DiscardHandler))
		server.SetSupport(release.GetSupport)
		if index < len(supports) {
			server.SetSupport(func() release.Support { return supports[index] })
		}
		api.GetEndpoints.Handle(server, wrapHandler(m, index, "GetEndpoints", m.getEndpoints))
		api.Read.Handle(server, wrapHandler(m, index, "Read", m.readStore))
		api.ReadBody.Handle(server, wrapHandler(m, index, "ReadBody", m.readBody))
		api.Commit.Handle(server, wrapHandler(m, index, "Commit", m.commitRequest))
		api.TakeTurn.Handle(server, wrapHandler(m, index, "TakeTurn",
			newFixedHandler[quirev1.TakeTurnRequest](&quirev1.TakeTurnResponse{Snapshot: mockSnapshot})))
		api.Search.Handle(server, wrapHandler(m, index, "Search",
			newFixedHandler[quirev1.SearchRequest](&quirev1.SearchResponse{})))
		api.GetOutcome.Handle(server, wrapHandler(m, index, "GetOutcome", m.getOutcome))
		api.ResolveOutcome.Handle(server, wrapHandler(m, index, "ResolveOutcome", m.resolveOutcome))
		api.UploadPart.Handle(server, wrapHandler(m, index, "UploadPart",
			newFixedHandler[quirev1.UploadPartRequest](&quirev1.UploadPartResponse{Part: []byte("part"), LeaseMs: mockLeaseMs})))
		api.FinishUpload.Handle(server, wrapHandler(m, index, "FinishUpload",
			newFixedHandler[quirev1.FinishUploadRequest](&quirev1.FinishUploadResponse{Handle: []byte("handle")})))
		api.RenewUpload.Handle(server, wrapHandler(m, index, "RenewUpload",
			newFixedHandler[quirev1.RenewUploadRequest](&quirev1.RenewUploadResponse{LeaseMs: mockLeaseMs})))
		api.PinSnapshot.Handle(server, wrapHandler(m, index, "PinSnapshot",
			newFixedHandler[quirev1.PinSnapshotRequest](&quirev1.PinSnapshotResponse{LeaseMs: mockLeaseMs})))
		api.UnpinSnapshot.Handle(server, wrapHandler(m, index, "UnpinSnapshot",
			newFixedHandler[quirev1.UnpinSnapshotRequest](&quirev1.UnpinSnapshotResponse{})))
		listener, err := m.network.Listen(address)
		requireNoError(t, err)
		httpServer := &http.Server{Handler: server}
		var serving sync.WaitGroup
		serving.Go(func() { _ = httpServer.Serve(listener) })
		t.Cleanup(func() {
			_ = httpServer.Close()
			server.Close()
			serving.Wait()
		})
	}
	return m
}

func wrapHandler[Request, Response any](m *mockCluster, gatewayIndex int, method string, handler func(*Request) (*Response, error)) func(context.Context, *Request) (*Response, error) {
	return func(ctx context.Context, request *Request) (*Response, error) {
		call := mockCall{gatewayIndex: gatewayIndex, method: method, request: request}
		m.mutex.Lock()
		m.calls = append(m.calls, call)
		intercept := m.intercept
		m.mutex.Unlock()
		serve := func() (any, error) {
			m.mutex.Lock()
			defer m.mutex.Unlock()
			return handler(request)
		}
		if intercept == nil {
			intercept = func(context.Context, mockCall, func() (any, error)) (any, error) { return serve() }
		}
		response, err := intercept(ctx, call, serve)
		if err != nil {
			return nil, err
		}
		return response.(*Response), nil
	}
}

func newFixedHandler[Request, Response any](response *Response) func(*Request) (*Response, error) {
	return func(*Request) (*Response, error) { return response, nil }
}

func (m *mockCluster) getConfig() quire.Config {
	return quire.Config{Endpoints: m.addresses[:1], Dial: m.network.NewDialer(mockClientAddress)}
}

func (m *mockCluster) connectClient(t testingT) *quire.Client {
	client, err := quire.Connect(context.Background(), m.getConfig())
	requireNoError(t, err)
	t.Cleanup(func() { _ = client.Close() })
	return client
}

func (m *mockCluster) setStore(bodies map[string][]byte, pageItemCount int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.bodies, m.keys, m.pageItemCount = bodies, slices.Sorted(maps.Keys(bodies)), pageItemCount
}

func (m *mockCluster) setInterceptor(intercept interceptor) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.intercept = intercept
}

// scriptReplies gives the next calls of method one interceptor each, and serves all other calls.
func (m *mockCluster) scriptReplies(method string, script ...interceptor) {
	m.setInterceptor(func(ctx context.Context, call mockCall, serve func() (any, error)) (any, error) {
		var step interceptor
		m.mutex.Lock()
		if call.method == method && len(script) > 0 {
			step, script = script[0], script[1:]
		}
		m.mutex.Unlock()
		if step == nil {
			return serve()
		}
		return step(ctx, call, serve)
	})
}

func refuseWith(code errcode.Code) interceptor {
	return func(context.Context, mockCall, func() (any, error)) (any, error) {
		return nil, errcode.New(code, "scripted failure")
	}
}

func replyWith(response any) interceptor {
	return func(context.Context, mockCall, func() (any, error)) (any, error) { return response, nil }
}

func serveAndLoseReply(_ context.Context, _ mockCall, serve func() (any, error)) (any, error) {
	_, _ = serve()
	return nil, errcode.New(errcode.OutcomeUnknown, "scripted loss of the reply")
}

// takeCalls returns and forgets the calls received, apart from those of discovery.
func (m *mockCluster) takeCalls() []mockCall {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	calls := slices.DeleteFunc(m.calls, func(call mockCall) bool { return call.method == "GetEndpoints" })
	m.calls = nil
	return calls
}

func selectRequests[Request any](calls []mockCall) (requests []*Request) {
	for _, call := range calls {
		if request, isMatch := call.request.(*Request); isMatch {
			requests = append(requests, request)
		}
	}
	return requests
}

func formatMethods(calls []mockCall) string {
	var methods []string
	for _, call := range calls {
		methods = append(methods, call.method)
	}
	return strings.Join(methods, " ")
}

func (m *mockCluster) getEndpoints(*quirev1.GetEndpointsRequest) (*quirev1.GetEndpointsResponse, error) {
	response := &quirev1.GetEndpointsResponse{}
	for index, address := range m.addresses {
		response.Endpoints = append(response.Endpoints, &quirev1.Endpoint{Address: address, IsCommitGateway: index < len(m.addresses)-m.otherMemberCount})
	}
	return response, nil
}

func (m *mockCluster) describeObject(key string) *quirev1.ObjectInfo {
	body, isPresent := m.bodies[key]
	if !isPresent {
		return nil
	}
	digest := sha256.Sum256(body)
	return &quirev1.ObjectInfo{Key: key, Size: uint64(len(body)), Sha256: digest[:], Version: mockSnapshot}
}

func (m *mockCluster) readStore(request *quirev1.ReadRequest) (*quirev1.ReadResponse, error) {
	response := &quirev1.ReadResponse{Snapshot: mockSnapshot}
	for _, get := range request.Gets {
		result := &quirev1.GetResult{Object: m.describeObject(get.Key)}
		if body := m.bodies[get.Key]; get.WithBody && len(body) <= 1<<20 {
			result.Body = body
		}
		response.Gets = append(response.Gets, result)
	}
	for _, list := range request.Lists {
		response.Lists = append(response.Lists, m.listPage(list))
	}
	return response, nil
}

func (m *mockCluster) listPage(list *quirev1.List) *quirev1.ListResult {
	result, limit := &quirev1.ListResult{}, int(list.Limit)
	if m.pageItemCount > 0 {
		limit = min(limit, m.pageItemCount)
	}
	start := max(list.Prefix, string(list.Start))
	for itemCount := 0; ; itemCount++ {
		index, _ := slices.BinarySearch(m.keys, start)
		if index == len(m.keys) || !strings.HasPrefix(m.keys[index], list.Prefix) {
			return result
		}
		if itemCount == limit {
			result.NextStart = []byte(start)
			return result
		}
		key := m.keys[index]
		if prefix, isNested := keyspace.GetChildPrefix(list.Prefix, key); isNested && !list.Recursive {
			result.Prefixes, start = append(result.Prefixes, &quirev1.ChildPrefix{Prefix: prefix, Witness: key}), keyspace.NewPrefixRange(prefix).End
		} else {
			result.Entries, start = append(result.Entries, m.describeObject(key)), keyspace.GetSuccessor(key)
		}
	}
}

func (m *mockCluster) readBody(request *quirev1.ReadBodyRequest) (*quirev1.ReadBodyResponse, error) {
	data := m.bodies[request.Key][request.Offset:][:request.Length]
	return &quirev1.ReadBodyResponse{Data: data, Crc32C: codec.ComputeChecksum(data)}, nil
}

// decideOnce returns the first outcome that was proposed for its id.
func (m *mockCluster) decideOnce(proposed *quirev1.Outcome) *quirev1.Outcome {
	if m.outcomes[proposed.Id] == nil {
		m.outcomes[proposed.Id] = proposed
	}
	return m.outcomes[proposed.Id]
}

func (m *mockCluster) commitRequest(request *quirev1.CommitRequest) (*quirev1.CommitResponse, error) {
	return &quirev1.CommitResponse{Outcome: m.decideOnce(&quirev1.Outcome{Id: request.Id, Committed: true, Version: mockSnapshot + 1})}, nil
}

func (m *mockCluster) getOutcome(request *quirev1.GetOutcomeRequest) (*quirev1.GetOutcomeResponse, error) {
	if m.outcomes[request.Id] == nil {
		return nil, errcode.New(errcode.OutcomeUnknown, "no decision")
	}
	return &quirev1.GetOutcomeResponse{Outcome: m.outcomes[request.Id]}, nil
}

func (m *mockCluster) resolveOutcome(request *quirev1.ResolveOutcomeRequest) (*quirev1.ResolveOutcomeResponse, error) {
	return &quirev1.ResolveOutcomeResponse{Outcome: m.decideOnce(&quirev1.Outcome{Id: request.Id, Reason: quire.ReasonResolved})}, nil
}

func requireNoError(t testingT, err error) {
	t.Helper()
	if err != nil {
		t.Fatalf("unexpected error: %v", err)
	}
}

func requireError(t testingT, err, target error) {
	t.Helper()
	_ = extractError(t, err, target)
}

// extractError returns err as an *Error that matches target.
func extractError(t testingT, err, target error) *quire.Error {
	t.Helper()
	failure, isTyped := errors.AsType[*quire.Error](err)
	if !isTyped || !errors.Is(err, target) {
		t.Fatalf("error is %v, expected a *quire.Error that matches %v", err, target)
	}
	return failure
}

func requireEqual[Value comparable](t testingT, description string, actual, expected Value) {
	t.Helper()
	if actual != expected {
		t.Fatalf("%s is %v, expected %v", description, actual, expected)
	}
}
