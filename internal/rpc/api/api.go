package api

import (
	"time"

	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"

	"github.com/palisade-docs/quire/internal/rpc/transport"
)

// MaxSmallCommitBytes is the largest encoded request for Commit. Larger ones use CommitBulk, so
// that they do not delay small commits on the same connection.
const MaxSmallCommitBytes = 256 << 10

// MaxTurnWait bounds the wait of one repeatable call for a turn.
const MaxTurnWait = 2 * time.Second

const (
	storeService   = "quire.v1.StoreService/"
	clusterService = "quire.v1.ClusterService/"
	searchService  = "quire.v1.SearchService/"
)

// The methods of StoreService.
var (
	Read     = transport.NewMethod[quirev1.ReadRequest, quirev1.ReadResponse](storeService+"Read", transport.LaneRead)
	ReadBody = transport.NewMethod[quirev1.ReadBodyRequest, quirev1.ReadBodyResponse](storeService+"ReadBody", transport.LaneBulk)
	// The handler of UploadPart must not retain its request; see transport.RetainRequest.
	UploadPart      = transport.NewMethod[quirev1.UploadPartRequest, quirev1.UploadPartResponse](storeService+"UploadPart", transport.LaneBulk).WithPooledRequest()
	FinishUpload    = transport.NewMethod[quirev1.FinishUploadRequest, quirev1.FinishUploadResponse](storeService+"FinishUpload", transport.LaneRead)
	RenewUpload     = transport.NewMethod[quirev1.RenewUploadRequest, quirev1.RenewUploadResponse](storeService+"RenewUpload", transport.LaneCommit)
	Commit          = transport.NewMethod[quirev1.CommitRequest, quirev1.CommitResponse](storeService+"Commit", transport.LaneCommit)
	TakeTurn        = transport.NewMethod[quirev1.TakeTurnRequest, quirev1.TakeTurnResponse](storeService+"TakeTurn", transport.LaneRead).AsLongPoll()
	EndTurn         = transport.NewMethod[quirev1.EndTurnRequest, quirev1.EndTurnResponse](storeService+"EndTurn", transport.LaneRead)
	ConfirmSnapshot = transport.NewMethod[quirev1.ConfirmSnapshotRequest, quirev1.ConfirmSnapshotResponse](storeService+"ConfirmSnapshot", transport.LaneRead)
	GetOutcome      = transport.NewMethod[quirev1.GetOutcomeRequest, quirev1.GetOutcomeResponse](storeService+"GetOutcome", transport.LaneCommit)
	ResolveOutcome  = transport.NewMethod[quirev1.ResolveOutcomeRequest, quirev1.ResolveOutcomeResponse](storeService+"ResolveOutcome", transport.LaneCommit)
	PinSnapshot     = transport.NewMethod[quirev1.PinSnapshotRequest, quirev1.PinSnapshotResponse](storeService+"PinSnapshot", transport.LaneCommit)
	UnpinSnapshot   = transport.NewMethod[quirev1.UnpinSnapshotRequest, quirev1.UnpinSnapshotResponse](storeService+"UnpinSnapshot", transport.LaneCommit)

	// ReadPending is Read on the bulk lane, for repetitions that wait for a turn. On the read lane
	// their duration would set the pacing of the connection.
	ReadPending = transport.NewMethod[quirev1.ReadRequest, quirev1.ReadResponse](storeService+"Read", transport.LaneBulk)
	// CommitBulk is Commit on the bulk lane. The handler of Commit serves both.
	CommitBulk = transport.NewMethod[quirev1.CommitRequest, quirev1.CommitResponse](storeService+"Commit", transport.LaneBulk)
)

// The methods of ClusterService.
var (
	InitCluster      = transport.NewMethod[quirev1.InitClusterRequest, quirev1.InitClusterResponse](clusterService+"InitCluster", transport.LaneRead)
	GetEndpoints     = transport.NewMethod[quirev1.GetEndpointsRequest, quirev1.GetEndpointsResponse](clusterService+"GetEndpoints", transport.LaneRead)
	GetClusterStatus = transport.NewMethod[quirev1.GetClusterStatusRequest, quirev1.GetClusterStatusResponse](clusterService+"GetClusterStatus", transport.LaneRead)
	ConfigureCluster = transport.NewMethod[quirev1.ConfigureClusterRequest, quirev1.ConfigureClusterResponse](clusterService+"ConfigureCluster", transport.LaneRead)
	BeginHistory     = transport.NewMethod[quirev1.BeginHistoryRequest, quirev1.BeginHistoryResponse](clusterService+"BeginHistory", transport.LaneRead)
	ExportOutcomes   = transport.NewMethod[quirev1.ExportOutcomesRequest, quirev1.ExportOutcomesResponse](clusterService+"ExportOutcomes", transport.LaneBulk)
	ImportOutcomes   = transport.NewMethod[quirev1.ImportOutcomesRequest, quirev1.ImportOutcomesResponse](clusterService+"ImportOutcomes", transport.LaneBulk)
	SetRestoreFence  = transport.NewMethod[quirev1.SetRestoreFenceRequest, quirev1.SetRestoreFenceResponse](clusterService+"SetRestoreFence", transport.LaneRead)
	GetRestoreFence  = transport.NewMethod[quirev1.GetRestoreFenceRequest, quirev1.GetRestoreFenceResponse](clusterService+"GetRestoreFence", transport.LaneRead)
	FinalizeUpgrade  = transport.NewMethod[quirev1.FinalizeUpgradeRequest, quirev1.FinalizeUpgradeResponse](clusterService+"FinalizeUpgrade", transport.LaneRead)
	RotateKey        = transport.NewMethod[quirev1.RotateKeyRequest, quirev1.RotateKeyResponse](clusterService+"RotateKey", transport.LaneRead)
	DrainNode        = transport.NewMethod[quirev1.DrainNodeRequest, quirev1.DrainNodeResponse](clusterService+"DrainNode", transport.LaneRead)
	RemoveNode       = transport.NewMethod[quirev1.RemoveNodeRequest, quirev1.RemoveNodeResponse](clusterService+"RemoveNode", transport.LaneRead)
	RecoverCluster   = transport.NewMethod[quirev1.RecoverClusterRequest, quirev1.RecoverClusterResponse](clusterService+"RecoverCluster", transport.LaneRead)
	ResumeCluster    = transport.NewMethod[quirev1.ResumeClusterRequest, quirev1.ResumeClusterResponse](clusterService+"ResumeCluster", transport.LaneRead)

	ListRepeatedTimes = transport.NewMethod[quirev1.ListRepeatedTimesRequest, quirev1.ListRepeatedTimesResponse](clusterService+"ListRepeatedTimes", transport.LaneRead)
)

// The methods of SearchService. Search and Watch use the bulk lane, because their responses may be large.
var (
	Search         = transport.NewMethod[quirev1.SearchRequest, quirev1.SearchResponse](searchService+"Search", transport.LaneBulk)
	Watch          = transport.NewMethod[quirev1.WatchRequest, quirev1.WatchResponse](searchService+"Watch", transport.LaneBulk).AsLongPoll()
	GetIndexStatus = transport.NewMethod[quirev1.GetIndexStatusRequest, quirev1.GetIndexStatusResponse](searchService+"GetIndexStatus", transport.LaneRead)
	DropIndexes    = transport.NewMethod[quirev1.DropIndexesRequest, quirev1.DropIndexesResponse](searchService+"DropIndexes", transport.LaneRead)
	RebuildIndexes = transport.NewMethod[quirev1.RebuildIndexesRequest, quirev1.RebuildIndexesResponse](searchService+"RebuildIndexes", transport.LaneRead)
)

// LineageHeader carries the GetEndpointsResponse.Lineage that the caller has seen.
const LineageHeader = "Quire-Lineage"
