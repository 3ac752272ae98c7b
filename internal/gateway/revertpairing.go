package gateway

import (
	"context"
	"crypto/sha256"
	"maps"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
)

// bodyCounts has, by digest, how many more objects with a body a batch writes than it replaces or deletes.
type bodyCounts map[[sha256.Size]byte]int

// parseBodyDigest reports false for an absent object.
func parseBodyDigest(descriptor []byte) (digest [sha256.Size]byte, isPresent bool) {
	var header object.Descriptor
	isPresent = len(descriptor) > 0 && header.DecodeHeader(descriptor) == nil
	return header.SHA256, isPresent
}

func (c bodyCounts) addBody(descriptor []byte, count int) {
	if digest, isPresent := parseBodyDigest(descriptor); isPresent {
		if c[digest] += count; c[digest] == 0 {
			delete(c, digest)
		}
	}
}

// isBatchFull leaves room in the pairingPass for the delete of a longest key for each write.
func (r revertPlan) isBatchFull(pass revertPass) bool {
	byteCount := r.operandBytes
	if pass == pairingPass {
		byteCount += int(r.result.WrittenCount) * keyspace.MaxKeyBytes
	}
	return r.writeCount >= maxRevertBatchWriteCount || byteCount >= maxRevertBatchBytes
}

// deleteMovedObjects consumes the streams after a batch. For each of writtenBodies, it deletes one later key that has this body
// and that the revert would delete anyway. So the batch undoes whole moves, and no body is ever without a key.
func (r revertPlan) deleteMovedObjects(ctx context.Context, sources, destinations *entryStream, writtenBodies bodyCounts) error {
	maps.DeleteFunc(writtenBodies, func(_ [sha256.Size]byte, count int) bool { return count < 0 })
	for len(writtenBodies) > 0 {
		suffix, err := destinations.peekSuffix(ctx)
		if err != nil || suffix == keyspace.MaxBound {
			return err
		}
		sources.skipToSuffix(suffix)
		if _, err := sources.peekSuffix(ctx); err != nil {
			return err
		}
		old, current := sources.takeDescriptor(suffix), destinations.takeDescriptor(suffix)
		if digest, isPresent := parseBodyDigest(current); old == nil && isPresent && writtenBodies[digest] > 0 {
			writtenBodies.addBody(current, -1)
			if err := r.revertKey(suffix, nil, current); err != nil {
				return err
			}
		}
	}
	return nil
}
