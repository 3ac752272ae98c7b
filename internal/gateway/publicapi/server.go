package publicapi

import (
	"context"
	"log/slog"
	"net/http"
	"runtime"
	"strings"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	oteltrace "go.opentelemetry.io/otel/trace"
	"google.golang.org/protobuf/proto"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/base/release"
	"github.com/palisade-docs/quire/internal/base/tracing/observer"
	"github.com/palisade-docs/quire/internal/cluster/controller"
	"github.com/palisade-docs/quire/internal/cluster/statistics"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/gateway"
	"github.com/palisade-docs/quire/internal/gateway/actionlog"
	"github.com/palisade-docs/quire/internal/gateway/historyservice"
	"github.com/palisade-docs/quire/internal/gateway/tokenregistry"
	"github.com/palisade-docs/quire/internal/gateway/usageservice"
	"github.com/palisade-docs/quire/internal/rpc/admission"
	"github.com/palisade-docs/quire/internal/rpc/admission/admissionmetrics"
	"github.com/palisade-docs/quire/internal/rpc/api"
	"github.com/palisade-docs/quire/internal/rpc/auth"
	"github.com/palisade-docs/quire/internal/rpc/latewrite"
	"github.com/palisade-docs/quire/internal/rpc/transport"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// Backend is what serves the calls once the node is a running member.
type Backend struct {
	*gateway.Gateway
	*controller.Client
	*tokenregistry.Registry
	*statistics.Aggregator
	*historyservice.Service
	*actionlog.ActionLog
	*usageservice.UsageService
	Searcher
	IndexAdmin
	Erasures ErasureReporter
	NodeID   topology.NodeID
	View     *topology.View

	auditedErasures auditedErasures
	recordedFences  atomic.Pointer[recordedFences]
}

// Searcher answers queries from the indexes.
type Searcher interface {
	Search(context.Context, *quirev1.SearchRequest) (*quirev1.SearchResponse, error)
}

// ErasureReporter knows which purges every node has erased.
type ErasureReporter interface {
	GetErasureStatus(context.Context, *quirev1.GetErasureStatusRequest) (*quirev1.GetErasureStatusResponse, error)
}

// IndexAdmin inspects and replaces the indexes.
type IndexAdmin interface {
	GetIndexStatus(context.Context, *quirev1.GetIndexStatusRequest) (*quirev1.GetIndexStatusResponse, error)
	DropIndexes(context.Context, *quirev1.DropIndexesRequest) (*quirev1.DropIndexesResponse, error)
	RebuildIndexes(context.Context, *quirev1.RebuildIndexesRequest) (*quirev1.RebuildIndexesResponse, error)
}

// Server is the http.Handler of the public API.
type Server struct {
	// longPolls has no goroutines. Its context ends the watches over HTTP.
	longPolls *lifetime.Group

	framed  *transport.Server
	mux     *http.ServeMux
	objects objectServer
	backend atomic.Pointer[Backend]
	// memory counts the bytes of the requests in progress, on every protocol.
	memory *admission.Queue
	// codecs divides the processors between large gRPC and JSON messages. Their memory bounds the waiters.
	codecs    *admission.Queue
	scheduler *admission.Scheduler
	endpoints map[string]*endpoint
	observer  *observer.Observer
	// plainMethods describes the plain HTTP calls to observer.
	plainMethods map[string]*observer.Method
	tasks        *lifetime.Group
}

// Config holds the parameters of NewServer.
type Config struct {
	Logger *slog.Logger
	// Metrics may be nil.
	Metrics prometheus.Registerer
	// Tracer may be nil.
	Tracer oteltrace.Tracer
	// MemoryBytes is the node's memory, of which the budgets are fractions.
	MemoryBytes int64
	InitCluster func(context.Context, *quirev1.InitClusterRequest) (*quirev1.InitClusterResponse, error)
}

// SetSupport makes the server state the node's release in the handshake of each client.
func (s *Server) SetSupport(getSupport func() release.Support) { s.framed.SetSupport(getSupport) }

// NewServer returns a Server that serves only InitCluster until SetBackend is called.
func NewServer(config Config) *Server {
	s := &Server{
		framed: transport.NewServer(config.Logger), mux: http.NewServeMux(), endpoints: map[string]*endpoint{}, tasks: lifetime.NewGroup(), longPolls: lifetime.NewGroup(),
		memory:    newMemoryQueue("request bytes", config.MemoryBytes/requestMemoryDivisor, maxRequestDelay),
		scheduler: admission.NewScheduler(runtime.GOMAXPROCS(0)),
		codecs:    &admission.Queue{Name: "codec slots", Capacity: admission.ComputeSlotCapacity(int64(max(1, runtime.GOMAXPROCS(0)/2)))},
	}
	s.observer, s.plainMethods = observer.New(config.Logger, config.Tracer), describePlainMethods()
	s.objects = objectServer{
		getBackend: s.getBackend, memory: s.memory, streamWindowBytes: int64(s.GetStreamWindowBytes()),
		buffers: newMemoryQueue("transfer bytes", config.MemoryBytes/transferMemoryDivisor, maxTransferDelay),
	}
	admissionmetrics.RegisterQueues(config.Metrics, s.memory, s.codecs, s.objects.buffers)
	admissionmetrics.RegisterScheduler(config.Metrics, s.scheduler)
	s.framed.SetAdmission(s.admitFramedCall)
	s.mux.Handle(transport.ClientPath, s.framed)
	s.mux.HandleFunc("/", func(writer http.ResponseWriter, request *http.Request) {
		WriteError(writer, request, errcode.New(errcode.UnknownEndpoint, "there is no endpoint %q", request.URL.Path))
	})
	handleMethod(s, api.InitCluster, config.InitCluster)
	routeMethod(s, api.GetEndpoints, (*Backend).getEndpoints)
	routeMethod(s, api.GetClusterStatus, (*Backend).GetClusterStatus)
	routeMethod(s, api.GetStatistics, (*Backend).GetStatistics)
	routeMethod(s, api.ConfigureCluster, (*Backend).ConfigureCluster)
	routeMethod(s, api.FinalizeUpgrade, (*Backend).FinalizeUpgrade)
	routeMethod(s, api.RotateKey, (*Backend).RotateKey)
	routeMethod(s, api.DrainNode, (*Backend).DrainNode)
	routeMethod(s, api.RemoveNode, (*Backend).RemoveNode)
	routeMethod(s, api.RecoverCluster, (*Backend).RecoverCluster)
	routeMethod(s, api.ResumeCluster, (*Backend).ResumeCluster)
	routeMethod(s, api.BeginHistory, (*Backend).beginHistory)
	routeMethod(s, api.ListRepeatedTimes, (*Backend).ListRepeatedTimes)
	routeMethod(s, api.ExportOutcomes, (*Backend).exportOutcomes)
	routeMethod(s, api.ImportOutcomes, (*Backend).importOutcomes)
	routeMethod(s, api.SetRestoreFence, (*Backend).setRestoreFence)
	routeMethod(s, api.GetRestoreFence, (*Backend).getRestoreFence)
	s.objects.read = routeMethod(s, api.Read, recordLoad((*Backend).Read))
	api.Read.EnableBatches(s.framed, func(request *quirev1.ReadRequest) (transport.Prerequisite, bool) {
		if backend := s.backend.Load(); backend != nil {
			return backend.BeginBatchedRead(request)
		}
		return nil, false
	})
	s.objects.readBody = admitEachCall(s, api.ReadBody.GetName(), routeMethod(s, api.ReadBody, recordLoad((*Backend).ReadBody)))
	s.objects.uploadPart = admitEachCall(s, api.UploadPart.GetName(), routeMethod(s, api.UploadPart, (*Backend).UploadPart))
	s.objects.finishUpload = routeMethod(s, api.FinishUpload, (*Backend).FinishUpload)
	s.objects.renewUpload = routeMethod(s, api.RenewUpload, (*Backend).RenewUpload)
	s.objects.commit = admitEachCall(s, api.Commit.GetName(), handleMethod(s, api.Commit, s.serveCommit))
	routeMethod(s, api.LocateShards, (*Backend).LocateShards)
	routeMethod(s, api.ResolveVersions, (*Backend).resolveUnfencedVersions)
	s.objects.takeTurn = routeMethod(s, api.TakeTurn, (*Backend).TakeTurn)
	s.objects.endTurn = routeMethod(s, api.EndTurn, (*Backend).EndTurn)
	routeMethod(s, api.ConfirmSnapshot, (*Backend).ConfirmSnapshot)
	routeMethod(s, api.GetOutcome, (*Backend).GetOutcome)
	routeMethod(s, api.ResolveOutcome, (*Backend).resolveAndRecordOwner)
	s.objects.pinSnapshot = routeMethod(s, api.PinSnapshot, (*Backend).PinSnapshot)
	s.objects.unpinSnapshot = routeMethod(s, api.UnpinSnapshot, (*Backend).UnpinSnapshot)
	routeMethod(s, api.Search, recordLoad((*Backend).searchAfterRestores))
	routeMethod(s, api.Watch, (*Backend).Watch)
	// This has no access rule, because the tombstones are outside the prefix of the caller's token.
	s.objects.readJournal = admitEachCall(s, api.Watch.GetName(), func(ctx context.Context, request *quirev1.WatchRequest) (*quirev1.WatchResponse, error) {
		return s.backend.Load().ReadJournal(ctx, request)
	})
	routeMethod(s, api.GetIndexStatus, (*Backend).GetIndexStatus)
	routeMethod(s, api.DropIndexes, (*Backend).DropIndexes)
	routeMethod(s, api.RebuildIndexes, (*Backend).RebuildIndexes)
	routeMethod(s, api.SetHold, (*Backend).SetHold)
	routeMethod(s, api.GetBodyReferences, (*Backend).GetBodyReferences)
	routeMethod(s, api.ReadChunks, (*Backend).ReadChunks)
	s.routeHistoryMethods()
	s.routeUsageMethods()
	routeMethod(s, api.CreateToken, (*Backend).CreateToken)
	routeMethod(s, api.ListTokens, (*Backend).ListTokens)
	routeMethod(s, api.LookupToken, (*Backend).LookupToken)
	routeMethod(s, api.RevokeToken, (*Backend).RevokeToken)
	routeMethod(s, api.ConfirmTokens, (*Backend).ConfirmTokens)
	return s
}

// SetBackend starts serving every method.
func (s *Server) SetBackend(backend *Backend) {
	s.framed.SetIdentity(backend.View.GetState().Map.ClusterId, backend.NodeID)
	s.backend.Store(backend)
	s.tasks.Start(backend.RunCommits)
	s.tasks.StartPeriodic(latewrite.PauseCheckInterval, func(context.Context) { s.objects.estimateArrival() })
}

func (s *Server) routeRequest(writer http.ResponseWriter, request *http.Request) {
	if strings.HasPrefix(request.URL.Path, PlainPathPrefix) {
		s.objects.ServeHTTP(writer, request)
		return
	}
	if getMethodName(request) == api.Watch.GetName() {
		s.serveLongPoll(writer, request)
		return
	}
	s.mux.ServeHTTP(writer, request)
}

// Close closes the framed connections and waits for their calls.
func (s *Server) Close() {
	s.tasks.Stop()
	s.framed.Close()
}

// handleMethod serves handler on every protocol, and returns it behind the method's rule.
func handleMethod[Request, Response any, RequestPointer transport.MessagePointer[Request], ResponsePointer transport.MessagePointer[Response]](
	s *Server, method transport.Method[Request, Response, RequestPointer, ResponsePointer],
	handler func(context.Context, *Request) (*Response, error),
) handlerFunc[Request, Response] {
	handler = auditHandler(s, method.GetName(), fenceHandler(s, method.GetName(), handler))
	handler = guardHandler(s, method.GetName(), scheduleHandler(s, method.GetName(), reservePageHandler(method.GetName(), handler)))
	added := newEndpoint(method.GetName(), newMessageShape(any(new(Request)).(proto.Message).ProtoReflect().Descriptor()))
	s.endpoints[added.name] = added
	method.Handle(s.framed, observeHandler(s, added.observedMethod, handler))
	s.mux.Handle("/"+added.name, newRPCHandler[Request, Response, ResponsePointer](s, added, handler))
	return handler
}

func routeMethod[Request, Response any, RequestPointer transport.MessagePointer[Request], ResponsePointer transport.MessagePointer[Response]](
	s *Server, method transport.Method[Request, Response, RequestPointer, ResponsePointer],
	handler func(*Backend, context.Context, *Request) (*Response, error),
) handlerFunc[Request, Response] {
	return handleMethod(s, method, func(ctx context.Context, request *Request) (*Response, error) {
		backend, err := s.getBackend()
		if err != nil {
			return nil, err
		}
		return handler(backend, ctx, request)
	})
}

func (b *Backend) getEndpoints(ctx context.Context, request *quirev1.GetEndpointsRequest) (*quirev1.GetEndpointsResponse, error) {
	state := b.View.GetState()
	// The lineage of the caller's connection may be older.
	seen, err := topology.DecodeClientLineage(request.Lineage)
	if err == nil {
		err = b.checkLineage(state.Map, seen)
	}
	if err != nil {
		return nil, err
	}
	response := &quirev1.GetEndpointsResponse{ClusterId: state.Map.ClusterId, ReadWindowMs: state.Map.Settings.GetReadWindowMs(), Lineage: topology.EncodeClientLineage(state.Map.ClusterMap)}
	if principal, isKnown := auth.GetPrincipal(ctx); isKnown {
		response.TokenPrefix = principal.Prefix
	}
	for _, node := range state.Map.Nodes {
		response.Endpoints = append(response.Endpoints, &quirev1.Endpoint{
			NodeId: node.Id, Address: node.Address, IsCommitGateway: node.IsCommitGateway, IsDown: state.IsDown(node.Id),
			IsSlow: state.IsSlow(node.Id),
		})
	}
	return response, nil
}
