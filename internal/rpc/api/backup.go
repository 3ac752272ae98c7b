package api

import (
	"github.com/palisade-docs/quire/internal/rpc/transport"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

const backupService = "quire.v1.BackupService/"

// MaxReferenceCount bounds the keys of one GetBodyReferences, and the chunks of one ReadChunks.
const MaxReferenceCount = 1000

// The methods of BackupService.
var (
	SetHold           = transport.NewMethod[quirev1.SetHoldRequest, quirev1.SetHoldResponse](backupService+"SetHold", transport.LaneCommit)
	GetBodyReferences = transport.NewMethod[quirev1.GetBodyReferencesRequest, quirev1.GetBodyReferencesResponse](backupService+"GetBodyReferences", transport.LaneBulk)
	ReadChunks        = transport.NewMethod[quirev1.ReadChunksRequest, quirev1.ReadChunksResponse](backupService+"ReadChunks", transport.LaneBulk)
)
