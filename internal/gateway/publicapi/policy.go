package publicapi

import (
	"github.com/palisade-docs/quire/internal/rpc/api"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// policy is the set of checks from which a method is exempt.
type policy uint8

const (
	// policyUnfenced is for a method whose response has nothing of an object, and that changes none.
	policyUnfenced policy = 1 << iota
	// policyUnaudited is for a method that changes nothing but objects, or precedes the cluster.
	policyUnaudited
)

// policies has an entry for every method, by name. A method without one is audited, and refused during every restore.
var policies = map[string]policy{
	api.Read.GetName():            policyUnaudited,
	api.ReadBody.GetName():        policyUnaudited,
	api.Search.GetName():          policyUnaudited,
	api.Watch.GetName():           policyUnaudited,
	api.ConfirmSnapshot.GetName(): policyUnaudited,
	api.Commit.GetName():          policyUnaudited,
	api.ListVersions.GetName():    policyUnaudited,
	api.ScanVersions.GetName():    policyUnaudited,
	api.ListChanges.GetName():     policyUnaudited,
	api.ListWrites.GetName():      policyUnaudited,
	api.ExportHistory.GetName():   policyUnaudited,
	api.GetUsage.GetName():        policyUnaudited,
	api.ListUsage.GetName():       policyUnaudited,

	// The fences apply when a reference is issued.
	api.GetBodyReferences.GetName(): policyUnaudited,
	api.ReadChunks.GetName():        policyUnfenced | policyUnaudited,
	api.SetHold.GetName():           policyUnfenced | policyUnaudited,

	// resolveUnfencedVersions applies the fences to each key.
	api.ResolveVersions.GetName():   policyUnfenced | policyUnaudited,
	api.GetEndpoints.GetName():      policyUnfenced | policyUnaudited,
	api.PinSnapshot.GetName():       policyUnfenced | policyUnaudited,
	api.UnpinSnapshot.GetName():     policyUnfenced | policyUnaudited,
	api.LocateShards.GetName():      policyUnfenced | policyUnaudited,
	api.UploadPart.GetName():        policyUnfenced | policyUnaudited,
	api.FinishUpload.GetName():      policyUnfenced | policyUnaudited,
	api.RenewUpload.GetName():       policyUnfenced | policyUnaudited,
	api.TakeTurn.GetName():          policyUnfenced | policyUnaudited,
	api.EndTurn.GetName():           policyUnfenced | policyUnaudited,
	api.GetOutcome.GetName():        policyUnfenced | policyUnaudited,
	api.ResolveOutcome.GetName():    policyUnfenced | policyUnaudited,
	api.ExportOutcomes.GetName():    policyUnfenced | policyUnaudited,
	api.GetRestoreFence.GetName():   policyUnfenced | policyUnaudited,
	api.ListRepeatedTimes.GetName(): policyUnfenced | policyUnaudited,
	api.ResolveTime.GetName():       policyUnfenced | policyUnaudited,
	api.ListRetentions.GetName():    policyUnfenced | policyUnaudited,
	api.ListQuotas.GetName():        policyUnfenced | policyUnaudited,
	api.GetErasureStatus.GetName():  policyUnfenced | policyUnaudited,
	api.GetClusterStatus.GetName():  policyUnfenced | policyUnaudited,
	api.GetIndexStatus.GetName():    policyUnfenced | policyUnaudited,
	api.GetStatistics.GetName():     policyUnfenced | policyUnaudited,
	api.ListAdminActions.GetName():  policyUnfenced | policyUnaudited,
	api.InitCluster.GetName():       policyUnfenced | policyUnaudited,
	api.ListTokens.GetName():        policyUnfenced | policyUnaudited,
	api.LookupToken.GetName():       policyUnfenced | policyUnaudited,

	api.BeginHistory.GetName():    policyUnfenced,
	api.ImportHistory.GetName():   policyUnfenced,
	api.ImportOutcomes.GetName():  policyUnfenced,
	api.SetRestoreFence.GetName(): policyUnfenced,
	// Gateway.CommitPolicy applies the fence of all keys to the next three.
	api.SetRetention.GetName():     policyUnfenced,
	api.PurgeHistory.GetName():     policyUnfenced,
	api.SetQuota.GetName():         policyUnfenced,
	api.DropIndexes.GetName():      policyUnfenced,
	api.RebuildIndexes.GetName():   policyUnfenced,
	api.ConfigureCluster.GetName(): policyUnfenced,
	api.FinalizeUpgrade.GetName():  policyUnfenced,
	api.DrainNode.GetName():        policyUnfenced,
	api.RemoveNode.GetName():       policyUnfenced,
	api.RecoverCluster.GetName():   policyUnfenced,
	api.ResumeCluster.GetName():    policyUnfenced,
	api.CreateToken.GetName():      policyUnfenced,
	api.RotateKey.GetName():        policyUnfenced,
	api.RevokeToken.GetName():      policyUnfenced,
	api.ConfirmTokens.GetName():    policyUnfenced,
}

// omitPage returns request for its audit record, which must not keep the data of a backup.
func omitPage(request any) any {
	switch request := request.(type) {
	case *quirev1.ImportHistoryRequest:
		return map[string]any{"page_bytes": len(request.Page)}
	case *quirev1.ImportOutcomesRequest:
		return map[string]any{"page_bytes": len(request.Page), "is_last": request.IsLast}
	}
	return request
}
