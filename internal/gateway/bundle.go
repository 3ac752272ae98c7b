package gateway

import (
	"slices"

	"github.com/palisade-docs/quire/internal/base/codec"
	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/ordering/certifier"
	"github.com/palisade-docs/quire/internal/ordering/feed"
)

func (g *Gateway) encodeCommit(attempt *commitAttempt, mutations []object.Mutation) (batchItem, error) {
	record := &attempt.record
	// These sizes are upper bounds for all but the longest keys and descriptors.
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
	item := batchItem{
		snapshot:   record.Snapshot,
		bundle:     object.AppendBundle(make([]byte, 0, keyBytes/2+descriptorBytes+128), mutations, fields),
		recipients: appendRecipients(make([]topology.NodeID, 0, 6), g.config.View.GetState(), mutations),
	}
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

// appendRecipients adds the relays of the nodes that will apply or index mutations to the set recipients.
func appendRecipients(recipients []topology.NodeID, state *topology.State, mutations []object.Mutation) []topology.NodeID {
	var coveredEnd string
	var partition *topologypb.IndexPartition
	for _, mutation := range mutations {
		if partition == nil || mutation.Key >= string(partition.Range.End) {
			if partition = state.Map.FindIndexPartition(mutation.Key); partition != nil {
				recipients = append(recipients, partition.Builder)
			}
		}
		if mutation.Key >= coveredEnd {
			keyShard, shardRange := state.Map.FindShard(mutation.Key)
			recipients = append(append(recipients, keyShard.Replicas...), keyShard.Joining...)
			coveredEnd = shardRange.End
		}
	}
	relays := feed.NewRelays(state)
	for index, id := range recipients {
		recipients[index] = relays.FindRelay(id)
	}
	slices.Sort(recipients)
	return slices.Compact(recipients)
}
