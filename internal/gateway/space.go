package gateway

import (
	"cmp"
	"slices"
	"strings"

	"github.com/palisade-docs/quire/internal/base/daterecord"
	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/storage/disk"
)

// GarbageHints receives the events after which a chunk may be unreferenced. See collector.Collector.
// No method may block.
type GarbageHints interface {
	NoteUpload(leaseEpoch uint64, byteCount int)
	NoteCommittedChunk(chunk object.ChunkRef)
	NoteRemoval(version keyspace.Version)
	NoteReplacement(version keyspace.Version, keys []string)
}

// noteGarbage reports what the commit of writes, as mutations at version, may have left unreferenced. A move or a
// copy to a free key leaves nothing.
func noteGarbage(hints GarbageHints, writes []write, mutations []object.Mutation, version keyspace.Version) {
	var replacedKeys []string
	hasRemoval, hasRecursiveRemoval := false, false
	for index := range writes {
		switch w := &writes[index]; {
		case w.kind == writePut:
			replacedKeys, hasRemoval = append(replacedKeys, w.key), hasRemoval || len(w.body.descriptor.Chunks) > 0
			for _, chunk := range w.body.descriptor.Chunks {
				hints.NoteCommittedChunk(chunk)
			}
		case w.kind == writeDelete || w.isOverwrite || w.past != nil:
			replacedKeys, hasRemoval, hasRecursiveRemoval = append(replacedKeys, cmp.Or(w.destination, w.key)), true, hasRecursiveRemoval || w.isRecursive
		}
	}
	if hasRecursiveRemoval {
		replacedKeys = make([]string, len(mutations))
		for index, mutation := range mutations {
			replacedKeys[index] = mutation.Key
		}
	}
	if hasRemoval {
		hints.NoteRemoval(version)
	}
	if len(replacedKeys) > 0 {
		hints.NoteReplacement(version, replacedKeys)
	}
}

// isFolderEmptied reports whether the sorted keys are an empty object at "FOLDER/" and deletes under
// that prefix. The S3 gateway deletes the last object of a bucket in this way.
func isFolderEmptied(written []keyState) bool {
	marker := written[0]
	isMarker := marker.body != nil && marker.body.descriptor.Size == 0 && len(marker.body.descriptor.Metadata) == 0 && strings.HasSuffix(marker.key, "/")
	return isMarker && len(written) > 1 && strings.HasPrefix(written[1].key, marker.key) && !slices.ContainsFunc(written[1:], keyState.exists)
}

// checkSpace returns NoSpace if most voters, or most replicas of a written shard, have no room for
// the transaction. A minority of full disks falls behind instead. Deletes may use the reserve. A purge or a change of a retention
// may be the only way to free space, so only the blob holders refuse it, by disk.Guard.AdmitRecovery.
func checkSpace(state *topology.State, written []keyState) error {
	writesKey := func(key string) bool {
		return slices.ContainsFunc(written, func(candidate keyState) bool { return candidate.key == key })
	}
	if len(state.FullNodes) == 0 || writesKey(keyspace.RetentionChangeKey) {
		return nil
	}
	refusingLevel, advice := disk.SpaceExhausted, "purge history, or add space or nodes"
	if slices.ContainsFunc(written, keyState.exists) && !isFolderEmptied(written) && !writesKey(daterecord.ReplacementKey) {
		refusingLevel, advice = disk.SpaceReserved, "delete objects, or add space or nodes"
	}
	checkNodes := func(role string, ids []topology.NodeID) error {
		full := slices.DeleteFunc(slices.Clone(ids), func(id topology.NodeID) bool { return state.FullNodes[id] < refusingLevel })
		if 2*len(full) > len(ids) {
			return errcode.New(errcode.NoSpace, "the disks of %s %v are full; %s", role, full, advice)
		}
		return nil
	}
	err := checkNodes("voters", state.Map.GetVoterIDs())
	for index, coveredEnd := 0, ""; index < len(written) && err == nil; index++ {
		if key := written[index].key; key >= coveredEnd {
			keyShard, shardRange := state.Map.FindShard(key)
			err, coveredEnd = checkNodes("shard replicas", keyShard.Replicas), shardRange.End
		}
	}
	return err
}
