package blob

import (
	"github.com/palisade-docs/quire/internal/data/blob/blobpb"
	"github.com/palisade-docs/quire/internal/rpc/transport"
)

const (
	// MaxChunkBytes bounds the size of a chunk.
	MaxChunkBytes = 4 << 20
	// maxBundleLaneBytes bounds the payload of a message on transport.LaneBundle.
	maxBundleLaneBytes = 1 << 20
	// maxBulkResponseBytes ends a response on transport.LaneBulk, after at least one item.
	maxBulkResponseBytes = 4 << 20
)

type putMethod = transport.Method[blobpb.PutRequest, blobpb.PutResponse, *blobpb.PutRequest, *blobpb.PutResponse]

var (
	putSmallMethod        = transport.NewMethod[blobpb.PutRequest, blobpb.PutResponse]("blob.Put", transport.LaneBundle)
	putBulkMethod         = transport.NewMethod[blobpb.PutRequest, blobpb.PutResponse]("blob.PutBulk", transport.LaneBulk).WithPooledRequest()
	pushMethod            = transport.NewMethod[blobpb.PushRequest, blobpb.Empty]("blob.Push", transport.LaneBundle)
	getSmallBundlesMethod = transport.NewMethod[blobpb.GetBundlesRequest, blobpb.GetBundlesResponse]("blob.GetBundles", transport.LaneBundle).AsRepeatable()
	getBulkBundlesMethod  = transport.NewMethod[blobpb.GetBundlesRequest, blobpb.GetBundlesResponse]("blob.GetBundlesBulk", transport.LaneBulk)
	fetchMethod           = transport.NewMethod[blobpb.FetchRequest, blobpb.FetchResponse]("blob.Fetch", transport.LaneBulk)
	fetchSmallMethod      = transport.NewMethod[blobpb.FetchRequest, blobpb.FetchResponse]("blob.Fetch", transport.LaneRead)
	fetchChunksMethod     = transport.NewMethod[blobpb.FetchChunksRequest, blobpb.FetchChunksResponse]("blob.FetchChunks", transport.LaneBulk)
	getDigestsMethod      = transport.NewMethod[blobpb.GetDigestsRequest, blobpb.GetDigestsResponse]("blob.GetDigests", transport.LaneBulk)
	listMethod            = transport.NewMethod[blobpb.ListRequest, blobpb.ListResponse]("blob.List", transport.LaneBulk)
	getVerificationMethod = transport.NewMethod[blobpb.GetVerificationRequest, blobpb.GetVerificationResponse]("blob.GetVerification", transport.LaneBulk)
	handOffMethod         = transport.NewMethod[blobpb.HandOffRequest, blobpb.HandOffResponse]("blob.HandOff", transport.LaneBulk)
	compareMethod         = transport.NewMethod[blobpb.CompareRequest, blobpb.Empty]("blob.Compare", transport.LaneBulk)
	findMissingMethod     = transport.NewMethod[blobpb.FetchRequest, blobpb.FindMissingResponse]("blob.FindMissing", transport.LaneBundle)
	sweepMethod           = transport.NewMethod[blobpb.SweepRequest, blobpb.Empty]("blob.Sweep.v2", transport.LaneBulk)

	// Only a map of cluster version 7 has fragment holders.
	fetchFragmentMethod   = transport.NewMethod[blobpb.FragmentRequest, blobpb.FetchFragmentResponse]("blob.FetchFragment", transport.LaneBulk)
	storeFragmentsMethod  = transport.NewMethod[blobpb.StoreFragmentsRequest, blobpb.StoreFragmentsResponse]("blob.StoreFragments", transport.LaneBulk)
	sweepFragmentsMethod  = transport.NewMethod[blobpb.SweepRequest, blobpb.Empty]("blob.SweepFragments", transport.LaneBulk)
	suspectFragmentMethod = transport.NewMethod[blobpb.FragmentRequest, blobpb.Empty]("blob.SuspectFragment", transport.LaneBulk)
)
