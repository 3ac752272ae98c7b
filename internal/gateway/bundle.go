package gateway

import (
	"github.com/palisade-docs/quire/internal/base/codec"
	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/gateway/commit/pipeline"
	"github.com/palisade-docs/quire/internal/ordering/certifier"
	"github.com/palisade-docs/quire/internal/ordering/feed"
)

func (g *Gateway) encodeCommit(attempt *commitAttempt, mutations []object.Mutation) (pipeline.Item, error) {
	record := &attempt.record
	// keyBytes is an upper bound for all but the longest keys.
	keyBytes, descriptorBytes := 0, 0
	for _, mutation := range mutations {
		keyBytes += len(mutation.Key) + 6
		descriptorBytes += len(mutation.Descriptor)
	}
	if descriptorBytes > keyspace.MaxBundleBytes {
		return pipeline.Item{}, newBundleLimitError(descriptorBytes)
	}
	fields := codec.AppendField(make(codec.Fields, 0, 64), object.TagPrincipal, attempt.principalName)
	if moves := attempt.moves.Encoded; len(moves) > 0 {
		fields = codec.AppendField(fields, object.TagMoves, moves)
	}
	if attempt.archive != nil {
		fields = codec.AppendField(fields, object.TagArchive, attempt.archive)
	}
	item := pipeline.Item{Snapshot: record.Snapshot, Bundle: feed.EncodeBundle(g.config.View.GetState().Map, mutations, fields)}
	for _, mutation := range mutations {
		if len(mutation.Descriptor) > 0 {
			item.PutBytes += len(mutation.Key) + len(mutation.Descriptor)
		}
	}
	if len(item.Bundle) > keyspace.MaxBundleBytes {
		return pipeline.Item{}, newBundleLimitError(len(item.Bundle))
	}
	record.BundleHash = object.HashBundle(item.Bundle)
	item.Record = certifier.AppendRecord(make([]byte, 0, keyBytes/2+768), record)
	if len(item.Record) > keyspace.MaxRecordBytes {
		return pipeline.Item{}, errcode.New(errcode.TooLarge, "the transaction's keys and ranges take %d bytes after prefix compression; the limit is %d",
			len(item.Record), keyspace.MaxRecordBytes)
	}
	return item, nil
}

func newBundleLimitError(byteCount int) error {
	return errcode.New(errcode.TooLarge, "the transaction's keys and descriptors take at least %d bytes; the limit is %d", byteCount, keyspace.MaxBundleBytes)
}
