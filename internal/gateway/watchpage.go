package gateway

import (
	"context"
	"math"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/data/shard"
	"github.com/palisade-docs/quire/internal/rpc/admission"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

const (
	// minWatchResponseBytes bounds the parts of a transaction, each of which reads its remainder from the journal.
	minWatchResponseBytes = 1 << 20
	// changeFramingBytes covers the tags and lengths around a change, and a transaction of its own.
	changeFramingBytes = 24
	// watchTrailerBytes covers next_start_key and through.
	watchTrailerBytes = keyspace.MaxKeyBytes + 16
	// watchMemoryDivisor is the ratio of a request's memory to the size of a bounded response.
	watchMemoryDivisor = 16
)

// getWatchRange validates request, and returns the keys that it reads.
func getWatchRange(request *quirev1.WatchRequest) (keyspace.Range, error) {
	keyRange := keyspace.NewPrefixRange(request.Prefix)
	if request.Prefix == "" && request.IncludesHidden {
		keyRange = keyspace.FullRange
	}
	switch err := keyspace.ValidatePrefix(request.Prefix); {
	case err != nil:
		return keyRange, err
	case request.MaxResponseBytes != 0 && request.MaxResponseBytes < minWatchResponseBytes:
		return keyRange, errcode.New(errcode.InvalidArgument, "max_response_bytes is %d; expected 0 or at least %d", request.MaxResponseBytes, minWatchResponseBytes)
	case request.StartKey == "":
		return keyRange, nil
	case request.After == 0 || !keyRange.Contains(request.StartKey):
		return keyRange, errcode.New(errcode.InvalidArgument, "start_key %.100q requires after, and must be under prefix %.100q", request.StartKey, request.Prefix)
	}
	keyRange.Start = request.StartKey
	return keyRange, keyspace.ValidateKey(request.StartKey)
}

// buildWatchResponse splits only the first transaction. A later one that does not fit is left to the next call.
func buildWatchResponse(ctx context.Context, memory *memoryMeter, changes shard.Changes, request *quirev1.WatchRequest) (*quirev1.WatchResponse, error) {
	remainingBytes := math.MaxInt
	if request.MaxResponseBytes != 0 {
		remainingBytes = min(int(request.MaxResponseBytes), max(admission.GetMaxRequestMemory(ctx)/watchMemoryDivisor, minWatchResponseBytes)) - watchTrailerBytes
	}
	response := &quirev1.WatchResponse{Through: changes.Through}
	var moves object.Moves
	for _, commit := range changes.Commits {
		moves = commit.DecodeMoves(moves[:0])
		transaction := &quirev1.WatchedTransaction{
			Version: commit.Version, TimeMs: commit.TimeMs, Principal: commit.GetPrincipal(), Changes: make([]*quirev1.Change, 0, len(commit.Mutations)),
		}
		remainingBytes -= transaction.SizeVT()
		for _, mutation := range commit.Mutations {
			change, err := convertMutation(memory, commit.Version, mutation)
			if err != nil {
				return nil, err
			}
			change.MovedFrom = findWatchedSource(moves, mutation, request.Prefix)
			remainingBytes -= change.SizeVT() + changeFramingBytes + MetadataEntryBytes*len(change.Object.GetMetadata())
			if remainingBytes < 0 {
				if response.Through = commit.Version - 1; len(response.Transactions) == 0 {
					response.Transactions, response.NextStartKey = []*quirev1.WatchedTransaction{transaction}, mutation.Key
				}
				return response, nil
			}
			transaction.Changes = append(transaction.Changes, change)
		}
		response.Transactions = append(response.Transactions, transaction)
	}
	return response, nil
}

func convertMutation(memory *memoryMeter, version keyspace.Version, mutation object.Mutation) (*quirev1.Change, error) {
	change := &quirev1.Change{Key: mutation.Key}
	if mutation.IsDelete() {
		return change, nil
	}
	var descriptor object.Descriptor
	if err := memory.decodeHeader(&descriptor, mutation.Descriptor); err != nil {
		return nil, err
	}
	change.Object = new(objectInfo).fill(object.Entry{Key: mutation.Key, Version: version}, &descriptor)
	return change, nil
}

// findWatchedSource returns the source of a move, or "". It omits one outside prefix, which the caller's token may not cover.
func findWatchedSource(moves object.Moves, mutation object.Mutation, prefix string) string {
	sourcePrefix, destinationPrefixBytes, isMove := moves.FindSource(mutation.Key)
	if !isMove || mutation.IsDelete() {
		return ""
	}
	if source := sourcePrefix + mutation.Key[destinationPrefixBytes:]; source != mutation.Key && keyspace.MatchesPrefix(source, prefix) {
		return source
	}
	return ""
}
