package publicapi

import (
	"context"
	"path"

	"github.com/palisade-docs/quire/internal/rpc/admission"
	"github.com/palisade-docs/quire/internal/rpc/api"
	"github.com/palisade-docs/quire/internal/rpc/transport"
)

const (
	// maxAdminRequestBytes keeps the audit record of a request, which may be six times as large, small.
	maxAdminRequestBytes = 64 << 10
	// maxOrdinaryRequestBytes limits the request of every other method but Commit.
	maxOrdinaryRequestBytes = 16 << 20

	// The encoding of a page ends at about maxPageBytes, and that of one of its items at maxItemBytes.
	maxPageBytes = 1 << 20
	maxItemBytes = 16 << 10
	// pageCopyCount covers a replica's result, its frame and the decoded result, besides the response.
	pageCopyCount = 3
)

// callLimit is what one call of a method may take.
type callLimit struct {
	maxRequestBytes int
	// pageBytes is the encoded size of the page for which memory is reserved before the handler runs.
	pageBytes int
}

var (
	// meteredCall is for a handler that reserves its own memory before it allocates.
	meteredCall = callLimit{maxRequestBytes: maxOrdinaryRequestBytes}
	// smallCall is for a handler whose memory follows from its request or from the cluster map.
	smallCall = callLimit{maxRequestBytes: maxOrdinaryRequestBytes}
	// adminCall is a smallCall that is audited.
	adminCall = callLimit{maxRequestBytes: maxAdminRequestBytes}
	// pageCall is for a handler that builds or decodes one page.
	pageCall = callLimit{maxRequestBytes: maxOrdinaryRequestBytes, pageBytes: maxPageBytes}
	// defaultCallLimit is the strictest.
	defaultCallLimit = callLimit{maxRequestBytes: maxAdminRequestBytes, pageBytes: maxPageBytes}
)

// callLimits has an entry for every method, by name. A method without one gets defaultCallLimit.
var callLimits = map[string]callLimit{
	api.Commit.GetName():         {maxRequestBytes: transport.MaxMessageBytes},
	api.Read.GetName():           meteredCall,
	api.ReadBody.GetName():       meteredCall,
	api.UploadPart.GetName():     meteredCall,
	api.Search.GetName():         meteredCall,
	api.Watch.GetName():          meteredCall,
	api.ImportOutcomes.GetName(): meteredCall,

	api.SetHold.GetName():           smallCall,
	api.GetBodyReferences.GetName(): meteredCall,
	api.ReadChunks.GetName():        meteredCall,

	api.ListVersions.GetName():     pageCall,
	api.ScanVersions.GetName():     pageCall,
	api.ListChanges.GetName():      pageCall,
	api.ListWrites.GetName():       pageCall,
	api.ExportHistory.GetName():    pageCall,
	api.ImportHistory.GetName():    pageCall,
	api.ExportOutcomes.GetName():   pageCall,
	api.ListRetentions.GetName():   pageCall,
	api.GetUsage.GetName():         pageCall,
	api.ListUsage.GetName():        pageCall,
	api.ListQuotas.GetName():       pageCall,
	api.ListAdminActions.GetName(): pageCall,
	api.ListTokens.GetName():       pageCall,

	api.GetEndpoints.GetName():      smallCall,
	api.LocateShards.GetName():      smallCall,
	api.ResolveVersions.GetName():   smallCall,
	api.ResolveTime.GetName():       smallCall,
	api.ConfirmSnapshot.GetName():   smallCall,
	api.PinSnapshot.GetName():       smallCall,
	api.UnpinSnapshot.GetName():     smallCall,
	api.FinishUpload.GetName():      smallCall,
	api.RenewUpload.GetName():       smallCall,
	api.TakeTurn.GetName():          smallCall,
	api.EndTurn.GetName():           smallCall,
	api.GetOutcome.GetName():        smallCall,
	api.ResolveOutcome.GetName():    smallCall,
	api.GetRestoreFence.GetName():   smallCall,
	api.ListRepeatedTimes.GetName(): smallCall,
	api.GetErasureStatus.GetName():  smallCall,
	api.GetClusterStatus.GetName():  smallCall,
	api.GetIndexStatus.GetName():    smallCall,
	api.GetStatistics.GetName():     smallCall,
	api.LookupToken.GetName():       smallCall,

	api.InitCluster.GetName():      adminCall,
	api.BeginHistory.GetName():     adminCall,
	api.SetRestoreFence.GetName():  adminCall,
	api.SetRetention.GetName():     adminCall,
	api.PurgeHistory.GetName():     {maxRequestBytes: maxAdminRequestBytes, pageBytes: maxPageBytes},
	api.SetQuota.GetName():         adminCall,
	api.DropIndexes.GetName():      adminCall,
	api.RebuildIndexes.GetName():   adminCall,
	api.ConfigureCluster.GetName(): adminCall,
	api.FinalizeUpgrade.GetName():  adminCall,
	api.DrainNode.GetName():        adminCall,
	api.RemoveNode.GetName():       adminCall,
	api.RecoverCluster.GetName():   adminCall,
	api.ResumeCluster.GetName():    adminCall,
	api.CreateToken.GetName():      adminCall,
	api.RotateKey.GetName():        adminCall,
	api.RevokeToken.GetName():      adminCall,
	api.ConfirmTokens.GetName():    adminCall,
}

func getCallLimit(methodName string) callLimit {
	if limit, isDefined := callLimits[methodName]; isDefined {
		return limit
	}
	return defaultCallLimit
}

// reservePageHandler returns handler behind the reservation of its method's page, which also bounds its concurrent calls.
func reservePageHandler[Request, Response any](methodName string, handler handlerFunc[Request, Response]) handlerFunc[Request, Response] {
	limit := getCallLimit(methodName)
	if limit.pageBytes == 0 {
		return handler
	}
	// The calls wait in a flow of their own, so that the reads and commits of their prefix do not queue behind them.
	flowKey := path.Base(methodName) + "/"
	return func(ctx context.Context, request *Request) (*Response, error) {
		pageBytes := limit.pageBytes
		if limited, hasLimit := any(request).(interface{ GetLimit() uint32 }); hasLimit && limited.GetLimit() > 0 {
			pageBytes = int(min(int64(pageBytes), int64(limited.GetLimit())*maxItemBytes))
		}
		if err := admission.ReserveMemory(ctx, flowKey, int64(pageCopyCount*pageBytes+admission.EstimateResponseMemory(ctx, pageBytes))); err != nil {
			return nil, err
		}
		return handler(ctx, request)
	}
}
