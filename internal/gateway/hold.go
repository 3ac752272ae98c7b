package gateway

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/palisade-docs/quire/internal/base/codec"
	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/base/release"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/ordering/certifier"
	"github.com/palisade-docs/quire/internal/ordering/certifier/certifierpb"
	"github.com/palisade-docs/quire/internal/rpc/admission"
	"github.com/palisade-docs/quire/internal/rpc/api"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// A backup reads its bodies by reference under a hold, so that it can release its pin. The token of a chunk is its
// ChunkRef and a keyed hash of that and of the hold, whose id includes the principal. It is issued only by a read that the
// caller may make, and accepted only while the hold exists. See journal/backup-holds.md.

func scopeHoldID(ctx context.Context, hold *quirev1.Hold) (string, error) {
	if hold.GetSnapshot() == 0 {
		return "", errcode.New(errcode.InvalidArgument, "the snapshot of the hold is required")
	}
	id, err := scopePinID(ctx, hold.GetId())
	return certifier.HoldPinPrefix + id, err
}

// SetHold creates, renews or releases a hold.
func (g *Gateway) SetHold(ctx context.Context, request *quirev1.SetHoldRequest) (*quirev1.SetHoldResponse, error) {
	if topology.GetClusterVersion(g.config.View.GetState().Map.ClusterMap) < release.ClusterVersion7 {
		return nil, errcode.New(errcode.UnknownEndpoint, "holds need `quire cluster finalize-upgrade`")
	}
	id, err := scopeHoldID(ctx, request.Hold)
	if err != nil {
		return nil, err
	}
	switch request.Action {
	case quirev1.SetHoldRequest_ACTION_CREATE, quirev1.SetHoldRequest_ACTION_RENEW:
		pinErr, versionErr := g.setPin(ctx, "holds", &certifierpb.SetPin{
			Id: id, Owner: getPrincipalName(ctx), Version: request.Hold.Snapshot, Range: encodePinRange(""), TtlMs: pinLeaseMs,
			IsHoldRenewal: request.Action == quirev1.SetHoldRequest_ACTION_RENEW,
		})
		return &quirev1.SetHoldResponse{LeaseMs: pinLeaseMs}, cmp.Or(versionErr, pinErr)
	case quirev1.SetHoldRequest_ACTION_RELEASE:
		removal := &certifierpb.Command_RemovePin{RemovePin: &certifierpb.RemovePin{Id: id}}
		return &quirev1.SetHoldResponse{}, g.applyLeaseCommand(ctx, "holds", &certifierpb.Command{Kind: removal})
	}
	return nil, errcode.New(errcode.InvalidArgument, "action is %d, expected create, renew or release", request.Action)
}

// findHold fails with SnapshotTooOld if the hold has ended. Stale watermarks cannot extend its lease.
func (g *Gateway) findHold(ctx context.Context, named *quirev1.Hold) (*topologypb.Pin, error) {
	id, err := scopeHoldID(ctx, named)
	if err != nil {
		return nil, err
	}
	_, logTimeMs, err := g.config.Sequencer.ReadLogPosition(ctx)
	if err != nil {
		return nil, err
	}
	isLive := func(hold *topologypb.Pin) bool {
		return hold.Id == id && hold.Version == g.shards.resolveAlias(named.Snapshot) && hold.ExpiresAtMs > logTimeMs
	}
	marks := g.config.View.GetState().Watermarks
	if !slices.ContainsFunc(marks.Holds, isLive) {
		// The watermarks may lack its creation or its last renewal.
		if marks, err = g.config.View.WaitForLogTimeAbove(ctx, logTimeMs); err != nil {
			return nil, errcode.New(errcode.Unavailable, "look up the hold of version %d: %v", named.Snapshot, err)
		}
	}
	if index := slices.IndexFunc(marks.Holds, isLive); index >= 0 {
		return marks.Holds[index], nil
	}
	return nil, errcode.New(errcode.SnapshotTooOld, "the hold of version %d has ended", named.Snapshot)
}

// computeChunkSeal uses the snapshot 0, which no descriptor and no ticket has.
func computeChunkSeal(key sealKey, hold *topologypb.Pin, encodedRef []byte) uint64 {
	var identity [16]byte
	binary.LittleEndian.PutUint64(identity[:], hold.Version)
	binary.LittleEndian.PutUint64(identity[8:], hold.EpochBound)
	return computeSeal(key, 0, hold.Id, identity[:], encodedRef)
}

// GetBodyReferences returns the references of the bodies that keys have at the snapshot of a hold.
func (g *Gateway) GetBodyReferences(ctx context.Context, request *quirev1.GetBodyReferencesRequest) (*quirev1.GetBodyReferencesResponse, error) {
	if len(request.Keys) == 0 || len(request.Keys) > api.MaxReferenceCount {
		return nil, errcode.New(errcode.InvalidArgument, "the request has %d keys, expected 1 to %d", len(request.Keys), api.MaxReferenceCount)
	}
	for _, key := range request.Keys {
		if err := keyspace.ValidateKey(key); err != nil {
			return nil, err
		}
	}
	hold, err := g.findHold(ctx, &quirev1.Hold{Id: request.HoldId, Snapshot: request.Snapshot})
	if err != nil {
		return nil, err
	}
	snapshot, _, err := g.CheckPastVersion(ctx, request.Snapshot)
	if err != nil {
		return nil, err
	}
	scope, err := g.chooseHistoryScope(ctx, request, snapshot)
	if err != nil {
		return nil, err
	}
	memory := &memoryMeter{ctx: ctx, key: request.Keys[0]}
	entries, err := g.shards.getEntries(g.applyHistoryScope(ctx, snapshot, scope), snapshot, request.Keys, memory.chargeAllocatedBytes)
	if err != nil {
		return nil, err
	}
	response, responseBytes, activeKey := &quirev1.GetBodyReferencesResponse{}, 0, g.sealer.getKeys()[0]
	for index, entry := range entries {
		if !entry.Exists() {
			return nil, errcode.New(errcode.NotFound, "key %q does not exist at version %d", request.Keys[index], snapshot)
		}
		var descriptor object.Descriptor
		if err := memory.decodeBody(&descriptor, entry.Descriptor); err != nil {
			return nil, err
		}
		reference := &quirev1.BodyReference{Key: request.Keys[index], InlineBody: descriptor.Inline}
		for _, chunk := range descriptor.Chunks {
			token := chunk.Append(nil)
			token = binary.LittleEndian.AppendUint64(token, computeChunkSeal(activeKey, hold, token))
			reference.Chunks = append(reference.Chunks, &quirev1.SignedChunk{Size: chunk.Size, Token: token})
		}
		if responseBytes += reference.SizeVT(); responseBytes > maxAttachedBytes {
			return nil, errcode.New(errcode.TooLarge, "the references of the first %d keys exceed %d bytes", index+1, maxAttachedBytes)
		}
		response.References = append(response.References, reference)
	}
	return response, memory.chargeBytes(admission.EstimateResponseMemory(ctx, responseBytes))
}

// openChunkToken returns the chunk of a token that was issued for hold.
func (g *Gateway) openChunkToken(hold *topologypb.Pin, token []byte) (object.ChunkRef, error) {
	length := len(token) - sealHashBytes
	isSealedBy := func(candidate sealKey) bool {
		return binary.LittleEndian.Uint64(token[length:]) == computeChunkSeal(candidate, hold, token[:length])
	}
	switch {
	case length > 0 && slices.ContainsFunc(g.sealer.getKeys(), isSealedBy):
		reader := codec.NewReader(token[:length])
		return object.ReadChunkRef(&reader), nil
	case len(g.config.View.GetState().Map.RetiredKeys) > 0:
		return object.ChunkRef{}, errcode.New(errcode.SnapshotTooOld, "a chunk token was not issued for the hold of version %d, or its cluster key has been retired", hold.Version)
	}
	return object.ChunkRef{}, errcode.New(errcode.InvalidArgument, "a chunk token was not issued for the hold of version %d", hold.Version)
}

// ReadChunks returns the verified bytes of chunks. It bypasses the cache, since a backup reads each chunk once.
func (g *Gateway) ReadChunks(ctx context.Context, request *quirev1.ReadChunksRequest) (*quirev1.ReadChunksResponse, error) {
	if len(request.Chunks) > api.MaxReferenceCount {
		return nil, errcode.New(errcode.TooLarge, "the request has %d chunks; the limit is %d", len(request.Chunks), api.MaxReferenceCount)
	}
	hold, err := g.findHold(ctx, request.Hold)
	if err != nil {
		return nil, err
	}
	refs, totalBytes := make([]object.ChunkRef, len(request.Chunks)), uint64(0)
	for index, chunk := range request.Chunks {
		if refs[index], err = g.openChunkToken(hold, chunk.GetToken()); err != nil {
			return nil, err
		}
		totalBytes += uint64(refs[index].Size)
	}
	if totalBytes > keyspace.MaxChunkBytes {
		return nil, errcode.New(errcode.TooLarge, "the chunks have %d bytes; one call returns at most %d", totalBytes, keyspace.MaxChunkBytes)
	}
	if err := reserveBodyMemory(ctx, "", totalBytes, totalBytes); err != nil {
		return nil, err
	}
	chunks := make([][]byte, len(refs))
	if len(refs) > maxParallelRequests {
		chunks = g.config.Blobs.TryGetChunks(ctx, refs)
	}
	var missingIndexes []int
	for index, chunk := range chunks {
		if chunk == nil {
			missingIndexes = append(missingIndexes, index)
		}
	}
	return &quirev1.ReadChunksResponse{Chunks: chunks}, runTasks(ctx, len(missingIndexes), true, func(ctx context.Context, position int) (err error) {
		index := missingIndexes[position]
		chunks[index], err = g.config.Blobs.GetChunk(ctx, refs[index])
		return addKeyToBodyError(err, fmt.Sprintf("%.*s", keyspace.MaxKeyBytes, request.Chunks[index].Key))
	})
}
