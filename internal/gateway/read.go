package gateway

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/palisade-docs/quire/internal/base/codec"
	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/data/shard"
	"github.com/palisade-docs/quire/internal/rpc/admission"
	"github.com/palisade-docs/quire/internal/rpc/api"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

const (
	maxReadOperations = 1000
	defaultListLimit  = 1000
	maxListLimit      = 10_000
	// maxListedBytes is shared by the listings of one request.
	maxListedBytes       = 8 << 20
	maxAttachedBodyBytes = 1 << 20
	// maxAttachedBytes is shared by the bodies of one response.
	maxAttachedBytes    = 4 << 20
	maxParallelRequests = 16
	// metadataMemoryDivisor is the ratio of a request's memory to the decoded metadata of its pages.
	metadataMemoryDivisor = 4
)

// Read performs gets and listings at one snapshot.
func (g *Gateway) Read(ctx context.Context, request *quirev1.ReadRequest) (*quirev1.ReadResponse, error) {
	if err := validateRead(request); err != nil {
		return nil, err
	}
	if err := reserveReadMemory(ctx, request); err != nil {
		return nil, err
	}
	read := g.readWithoutTurn
	if request.TurnHoldMs != 0 && canBeginTransaction(ctx, request) {
		read = g.readInTurn
	} else if request.DirectMinVersion != 0 && canBeginTransaction(ctx, request) {
		read = g.readDirectly
	}
	response, err := read(ctx, request)
	if err == nil && request.Snapshot == 0 {
		response.ReadTicket = g.issueTicket(response.Snapshot)
	}
	return response, err
}

// readWithoutTurn performs request at its snapshot, or at a fresh one for 0.
func (g *Gateway) readWithoutTurn(ctx context.Context, request *quirev1.ReadRequest) (*quirev1.ReadResponse, error) {
	isLocal := g.isLocalRead(request)
	queue, ticket, err := g.admitRead(ctx, request, isLocal)
	if err != nil {
		return nil, err
	}
	defer queue.Release(ticket)
	if recent, isCurrent := g.shards.writes.GetThrough(); request.Snapshot == 0 && isCurrent && !isLocal {
		return g.readSpeculatively(ctx, request, recent, api.ListReadFolders(request))
	}
	snapshot, _, err := g.CheckPastVersion(ctx, request.Snapshot)
	if err != nil {
		return nil, err
	}
	scope, err := g.chooseHistoryScope(ctx, request, snapshot)
	if err != nil {
		return nil, err
	}
	response, err := g.readAtSnapshot(g.applyHistoryScope(ctx, snapshot, scope), request, snapshot, isLocal, false)
	if err == nil && request.Snapshot != 0 {
		// The request's snapshot may be an alias.
		response.Snapshot, response.HistorySnapshot, response.ReadTicket = request.Snapshot, scope.Snapshot, g.issueTicket(scope.PurgeVersion)
	}
	return response, err
}

// readSpeculatively reads at a recent version while the fresh snapshot is on its way, and reads again
// only if a commit between the two may have written under keys.
func (g *Gateway) readSpeculatively(ctx context.Context, request *quirev1.ReadRequest, recent keyspace.Version, keys []string) (*quirev1.ReadResponse, error) {
	round := g.config.Sequencer.BeginReadVersion()
	memory := newReadMeter(ctx, request)
	response, readErr := g.readMetered(ctx, memory, request, recent, false, false)
	timer := g.metrics.snapshotSeconds.StartTimer(ctx)
	snapshot, err := round.WaitForVersion(ctx)
	timer.Stop()
	switch {
	case err != nil:
		return nil, err
	case errcode.Has(readErr, errcode.Unavailable):
		return nil, readErr
	case readErr != nil || g.shards.writes.FindEquivalentVersion(snapshot, keys...) > recent:
		memory.freeAllBytes()
		return g.readMetered(ctx, memory, request, snapshot, false, false)
	}
	response.Snapshot = snapshot
	return response, nil
}

// readAtSnapshot seals the descriptors of the first listing if shouldSeal.
func (g *Gateway) readAtSnapshot(ctx context.Context, request *quirev1.ReadRequest, snapshot keyspace.Version, isLocal, shouldSeal bool) (*quirev1.ReadResponse, error) {
	return g.readMetered(ctx, newReadMeter(ctx, request), request, snapshot, isLocal, shouldSeal)
}

// readMetered is readAtSnapshot that charges its results to memory.
func (g *Gateway) readMetered(ctx context.Context, memory *memoryMeter, request *quirev1.ReadRequest, snapshot keyspace.Version, isLocal, shouldSeal bool) (*quirev1.ReadResponse, error) {
	defer g.metrics.readSeconds.StartTimer(ctx).Stop()
	response := &quirev1.ReadResponse{Snapshot: snapshot, Lists: make([]*quirev1.ListResult, len(request.Lists))}
	g.addRoutingHints(response)
	// Task i is listing i, and the last task is all the gets.
	taskCount := len(request.Lists) + min(len(request.Gets), 1)
	if taskCount == 0 {
		return response, g.shards.ignoreIfRetained(ctx, g.checkReadable(snapshot), "", snapshot)
	}
	return response, runTasks(ctx, taskCount, !isLocal || len(request.Lists) > 1, func(ctx context.Context, index int) (err error) {
		if index == len(request.Lists) {
			response.Gets, err = g.getObjects(ctx, memory, snapshot, request.Gets)
			return err
		}
		isSealed, shards := index == 0 && shouldSeal, g.shards
		shards.cachesLocalReads = request.TurnHoldMs == 0 && request.DirectMinVersion == 0
		page, err := g.listPage(ctx, shards, memory, snapshot, request.Lists[index], maxListedBytes/len(request.Lists), isSealed)
		if err != nil {
			return err
		}
		if response.Lists[index], err = encodePage(memory, request.Lists[index], page, admission.GetMaxRequestMemory(ctx)/metadataMemoryDivisor/len(request.Lists)); err == nil && isSealed {
			response.Lists[index].SealedTails, err = g.sealer.sealTails(snapshot, page)
			response.Lists[index].SealSuffix = encodeSealSuffix(snapshot)
		}
		return err
	})
}

func (g *Gateway) addRoutingHints(response *quirev1.ReadResponse) {
	state := g.config.View.GetState()
	response.IsNodeSlow, response.PrimaryNodeId, response.ReadWindowMs = g.isMarkedSlow(), state.PrimaryID, state.Map.Settings.GetReadWindowMs()
}

func validateRead(request *quirev1.ReadRequest) error {
	if count := len(request.Gets) + len(request.Lists); count > maxReadOperations {
		return errcode.New(errcode.TooLarge, "the request has %d gets and listings; the limit is %d", count, maxReadOperations)
	}
	for _, get := range request.Gets {
		if err := keyspace.ValidateKey(get.GetKey()); err != nil {
			return err
		}
	}
	for _, list := range request.Lists {
		if err := keyspace.ValidatePrefix(list.GetPrefix()); err != nil {
			return err
		}
		if list.GetLimit() > maxListLimit {
			return errcode.New(errcode.TooLarge, "listing limit is %d; the maximum is %d", list.Limit, maxListLimit)
		}
		if err := validateBound("listing start", list.GetStart()); err != nil {
			return err
		}
	}
	return nil
}

func validateBound(parameter string, bound []byte) error {
	if len(bound) > keyspace.MaxKeyBytes+1 {
		return errcode.New(errcode.InvalidArgument, "%s has %d bytes; the limit is %d", parameter, len(bound), keyspace.MaxKeyBytes+1)
	}
	return nil
}

// checkReadable returns SnapshotTooOld if no key can be read at snapshot.
func (g *Gateway) checkReadable(snapshot keyspace.Version) error {
	floor := g.config.View.GetState().GetReadFloor(keyspace.FullRange)
	if snapshot >= floor {
		return nil
	}
	err := errcode.New(errcode.SnapshotTooOld, "snapshot %d is below the oldest retained version, %d", snapshot, floor)
	err.OldestVersion = floor
	return err
}

// isLocalRead reports whether this node holds the first key of request, or request has none.
func (g *Gateway) isLocalRead(request *quirev1.ReadRequest) bool {
	if len(request.Lists) > 0 {
		return g.isLocalKey(request.Lists[0].GetPrefix())
	}
	return len(request.Gets) == 0 || g.isLocalKey(request.Gets[0].Key)
}

func (g *Gateway) isLocalKey(key string) bool {
	keyShard, _ := g.config.View.GetState().Map.FindShard(key)
	return slices.Contains(keyShard.Replicas, g.config.NodeID)
}

// runTasks runs task for each index below count, and returns the first error.
func runTasks(ctx context.Context, count int, isParallel bool, task func(ctx context.Context, index int) error) error {
	if count <= 1 || !isParallel {
		for index := range count {
			if err := task(ctx, index); err != nil {
				return err
			}
		}
		return nil
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxParallelRequests)
	for index := range count {
		group.Go(func() error { return task(ctx, index) })
	}
	return group.Wait()
}

func (g *Gateway) listPage(ctx context.Context, shards shardReader, memory *memoryMeter, snapshot keyspace.Version, list *quirev1.List, maxBytes int, includesTails bool) (shard.Page, error) {
	options := shard.ListOptions{
		Range: keyspace.NewPrefixRange(list.GetPrefix()), Prefix: list.GetPrefix(), IsDelimited: !list.GetRecursive(),
		Limit: int(list.GetLimit()), MaxBytes: maxBytes, IsPacked: list.GetPacked(), IncludesTails: includesTails,
	}
	options.Range.Start = max(options.Range.Start, string(list.GetStart()))
	if options.Range.IsEmpty() {
		return shard.Page{}, nil
	}
	if options.Limit == 0 {
		options.Limit = defaultListLimit
	}
	return g.listWithinReservation(ctx, shards, memory, snapshot, options)
}

// encodePage ends the page early once its decoded metadata exceeds maxMetadataBytes.
func encodePage(memory *memoryMeter, list *quirev1.List, page shard.Page, maxMetadataBytes int) (result *quirev1.ListResult, err error) {
	if err := memory.chargeAllocatedBytes(measurePageBytes(page)); err != nil {
		return nil, err
	}
	result = &quirev1.ListResult{NextStart: []byte(page.NextStart), PackedEntries: page.PackedEntries}
	if result.Entries, err = describeEntries(memory, page.Entries, maxMetadataBytes); err != nil {
		return nil, err
	}
	if entryCount := len(result.Entries); entryCount < len(page.Entries) {
		nextStart := page.Entries[entryCount].Key
		witnessCount, _ := slices.BinarySearch(page.Witnesses, nextStart)
		result.NextStart, page.Witnesses = []byte(nextStart), page.Witnesses[:witnessCount]
	}
	for _, witness := range page.Witnesses {
		childPrefix, _ := keyspace.GetChildPrefix(list.GetPrefix(), witness)
		result.Prefixes = append(result.Prefixes, &quirev1.ChildPrefix{Prefix: childPrefix, Witness: witness})
	}
	return result, nil
}

func describeEntries(memory *memoryMeter, entries []object.Entry, maxMetadataBytes int) ([]*quirev1.ObjectInfo, error) {
	messages, infos := make([]*quirev1.ObjectInfo, len(entries)), make([]objectInfo, len(entries))
	for index, entry := range entries {
		var descriptor object.Descriptor
		if err := memory.decodeHeader(&descriptor, entry.Descriptor); err != nil {
			return nil, err
		}
		messages[index] = infos[index].fill(entry, &descriptor)
		if maxMetadataBytes -= measureMetadataBytes(descriptor.Metadata); maxMetadataBytes < 0 {
			return messages[:index+1], nil
		}
	}
	return messages, nil
}

// DescribeEntry returns the public form of an entry that exists. Its descriptor needs only the header.
func DescribeEntry(entry object.Entry) (*quirev1.ObjectInfo, error) {
	var descriptor object.Descriptor
	err := descriptor.DecodeHeader(entry.Descriptor)
	return new(objectInfo).fill(entry, &descriptor), err
}

// objectInfo holds a message together with its hash, so that a listing allocates once.
type objectInfo struct {
	message quirev1.ObjectInfo
	sha256  [sha256.Size]byte
}

func (i *objectInfo) fill(entry object.Entry, descriptor *object.Descriptor) *quirev1.ObjectInfo {
	i.sha256 = descriptor.SHA256
	i.message.Key, i.message.Version, i.message.Sha256 = entry.Key, entry.Version, i.sha256[:]
	i.message.Size, i.message.ContentType, i.message.Metadata = descriptor.Size, descriptor.ContentType, descriptor.Metadata
	i.message.WriteTimeMs, i.message.ChangeTimeMs, i.message.ContentTypeDeclared = descriptor.WriteTimeMs, descriptor.ChangeTimeMs, descriptor.IsTypeDeclared
	return &i.message
}

func (g *Gateway) getObjects(ctx context.Context, memory *memoryMeter, snapshot keyspace.Version, gets []*quirev1.Get) ([]*quirev1.GetResult, error) {
	keys := make([]string, len(gets))
	for index, get := range gets {
		keys[index] = get.Key
	}
	entries, err := g.shards.getEntries(ctx, snapshot, keys, memory.chargeAllocatedBytes)
	if err != nil {
		return nil, err
	}
	results := make([]*quirev1.GetResult, len(gets))
	storage := make([]struct {
		result     quirev1.GetResult
		info       objectInfo
		descriptor object.Descriptor
	}, len(gets))
	var chunkedIndexes []int
	attachedBytes := uint64(0)
	for index, entry := range entries {
		results[index] = &storage[index].result
		if !entry.Exists() {
			continue
		}
		descriptor := &storage[index].descriptor
		if err := memory.decodeHeader(descriptor, entry.Descriptor); err != nil {
			return nil, err
		}
		results[index].Object = storage[index].info.fill(entry, descriptor)
		if gets[index].WithBody && descriptor.Size <= maxAttachedBodyBytes && attachedBytes+descriptor.Size <= maxAttachedBytes {
			if err := memory.decodeBody(descriptor, entry.Descriptor); err != nil {
				return nil, err
			}
			descriptor.Metadata = nil // The result has the copy that was charged.
			attachedBytes += descriptor.Size
			results[index].Body = descriptor.Inline
			if len(descriptor.Chunks) > 0 {
				chunkedIndexes = append(chunkedIndexes, index)
			}
		}
	}
	if err := reserveMemory(ctx, keys[0], admission.EstimateResponseMemory(ctx, int(attachedBytes))); err != nil {
		return nil, err
	}
	if len(chunkedIndexes) == 0 {
		return results, nil
	}
	return results, runTasks(ctx, len(chunkedIndexes), true, func(ctx context.Context, position int) (err error) {
		index := chunkedIndexes[position]
		results[index].Body, err = g.readBodyRange(ctx, &storage[index].descriptor, 0, storage[index].descriptor.Size)
		return addKeyToBodyError(err, keys[index])
	})
}

// addKeyToBodyError tells the caller of a read of many keys, such as a backup, which body is unavailable.
func addKeyToBodyError(err error, key string) error {
	if !errcode.Has(err, errcode.Unavailable) {
		return err
	}
	described := *errcode.From(err)
	described.Message = fmt.Sprintf("read the body of key %q: %s", key, described.Message)
	return errors.Join(&described, err)
}

// ReadBody returns a part of the body of one object or upload.
func (g *Gateway) ReadBody(ctx context.Context, request *quirev1.ReadBodyRequest) (*quirev1.ReadBodyResponse, error) {
	isUpload := len(request.UploadHandle) > 0
	if err := keyspace.ValidateKey(request.Key); err != nil && !isUpload {
		return nil, err
	}
	length := request.Length
	if length == 0 {
		length = keyspace.MaxChunkBytes
	} else if length > keyspace.MaxChunkBytes {
		return nil, errcode.New(errcode.TooLarge, "length is %d; one call returns at most %d bytes", length, keyspace.MaxChunkBytes)
	}
	if isUpload {
		return g.readUpload(ctx, request, length)
	}
	snapshot, _, err := g.CheckPastVersion(ctx, request.Snapshot)
	if err != nil {
		return nil, err
	}
	scope, err := g.chooseHistoryScope(ctx, request, snapshot)
	if err != nil {
		return nil, err
	}
	memory := &memoryMeter{ctx: ctx, key: request.Key}
	entries, err := g.shards.getEntries(g.applyHistoryScope(ctx, snapshot, scope), snapshot, []string{request.Key}, memory.chargeAllocatedBytes)
	if err != nil {
		return nil, err
	}
	if !entries[0].Exists() {
		return nil, errcode.New(errcode.NotFound, "key %q does not exist at version %d", request.Key, snapshot)
	}
	var descriptor object.Descriptor
	if err := memory.decodeDescriptor(&descriptor, entries[0].Descriptor); err != nil {
		return nil, err
	}
	if request.Offset > descriptor.Size {
		return nil, errcode.New(errcode.InvalidArgument, "offset %d is past the end of %q, which has %d bytes", request.Offset, request.Key, descriptor.Size)
	}
	if err := reserveBodyMemory(ctx, request.Key, descriptor.Size, length); err != nil {
		return nil, err
	}
	data, err := g.readBodyRange(ctx, &descriptor, request.Offset, length)
	if err != nil {
		return nil, addKeyToBodyError(err, request.Key)
	}
	return &quirev1.ReadBodyResponse{
		Snapshot: snapshot, Object: new(objectInfo).fill(entries[0], &descriptor), Data: data, Crc32C: codec.ComputeChecksum(data),
		ReadTicket: g.issueTicket(scope.PurgeVersion),
	}, nil
}
