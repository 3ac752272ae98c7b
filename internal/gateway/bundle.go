package gateway

import (
	"github.com/palisade-docs/quire/internal/base/codec"
	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/ordering/certifier"
	"github.com/palisade-docs/quire/internal/ordering/feed"
)

func (g *Gateway) encodeCommit(attempt *commitAttempt, mutations []object.Mutation) (batchItem, error) {
	record := &attempt.record
	// keyBytes is an upper bound for all but the longest keys.
	keyBytes, descriptorBytes := 0, 0
	for _, mutation := range mutations {
		keyBytes += len(mutation.Key) + 6
		descriptorBytes += len(mutation.Descriptor)
	}
	if descriptorBytes > keyspace.MaxBundleBytes {
		return batchItem{}, newBundleLimitError(descriptorBytes)
	}
	fields := codec.AppendField(make(codec.Fields, 0, 64), object.TagPrincipal, attempt.principalName)
	if moves := attempt.moves.Encoded; len(moves) > 0 {
		fields = codec.AppendField(fields, object.TagMoves, moves)
	}
	if attempt.archive != nil {
		fields = codec.AppendField(fields, object.TagArchive, attempt.archive)
	}
	item := batchItem{snapshot: record.Snapshot, bundle: feed.EncodeBundle(g.config.View.GetState().Map, mutations, fields)}
	for _, mutation := range mutations {
		if len(mutation.Descriptor) > 0 {
			item.putBytes += len(mutation.Key) + len(mutation.Descriptor)
		}
	}
	if len(item.bundle) > keyspace.MaxBundleBytes {
		return batchItem{}, newBundleLimitError(len(item.bundle))
	}
	record.BundleHash = object.HashBundle(item.bundle)
	item.record = certifier.AppendRecord(make([]byte, 0, keyBytes/2+768), record)
	if len(item.record) > keyspace.MaxRecordBytes {
		return batchItem{}, errcode.New(errcode.TooLarge, "the transaction's keys and ranges take %d bytes after prefix compression; the limit is %d",
			len(item.record), keyspace.MaxRecordBytes)
	}
	return item, nil
}

func newBundleLimitError(byteCount int) error {
	return errcode.New(errcode.TooLarge, "the transaction's keys and descriptors take at least %d bytes; the limit is %d", byteCount, keyspace.MaxBundleBytes)
}
