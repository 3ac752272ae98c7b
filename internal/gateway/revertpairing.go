package gateway

import (
	"context"
	"crypto/sha256"
	"maps"
	"math"
	"strings"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
)

// These limits end the search of one batch for objects that have replaced each other, so that the time of a revert is linear in its keys.
const (
	maxDisplacementScanCount = 8
	maxDisplacementKeyCount  = 250_000
	maxCompletedBatchBytes   = keyspace.MaxRecordBytes * 3 / 4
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

// addReplacement counts the write of old over current, and reports whether the body of current may then lack a key.
func (c bodyCounts) addReplacement(old, current []byte) (isDisplaced bool) {
	c.addBody(old, 1)
	c.addBody(current, -1)
	digest, isPresent := parseBodyDigest(current)
	return isPresent && c[digest] < 0
}

// isBatchFull leaves room for restoreDisplacedObjects: two thirds in the overwritingPass, and reservedBytes in the pairingPass.
// The latter also leaves room for the delete of a longest key for each write.
func (r revertPlan) isBatchFull(pass revertPass, reservedBytes int) bool {
	byteCount := r.operandBytes
	switch pass {
	case pairingPass, finalPairingPass:
		byteCount += reservedBytes + int(r.result.WrittenCount)*keyspace.MaxKeyBytes
	case overwritingPass:
		return 3*byteCount >= maxCompletedBatchBytes || 3*r.writeCount >= keyspace.MaxWriteCount
	}
	return r.writeCount >= maxRevertBatchWriteCount || byteCount >= maxRevertBatchBytes
}

// completeMoves adds the later keys that a batch must revert too, so that a revert can stop after it.
func (r revertPlan) completeMoves(ctx context.Context, pass revertPass, sources, destinations *entryStream, writtenBodies bodyCounts, hasCreatedKey bool) error {
	revertedSuffixes, remainingKeyCount := map[string]bool{}, maxDisplacementKeyCount
	for scanCount, hasDisplaced := 0, true; hasDisplaced && scanCount < maxDisplacementScanCount; scanCount++ {
		var err error
		// The copies of the streams start at the end of the batch.
		if hasDisplaced, err = r.restoreDisplacedObjects(ctx, new(*sources), new(*destinations), writtenBodies, revertedSuffixes, &remainingKeyCount); err != nil {
			return err
		}
	}
	// The pairingPass may leave duplicates: if they reach the quota, the deduplicatingPass deletes them.
	switch {
	case pass == finalPairingPass:
		return r.deleteMovedObjects(ctx, sources, destinations, writtenBodies, math.MaxInt)
	case pass == pairingPass && hasCreatedKey:
		return r.deleteMovedObjects(ctx, sources, destinations, writtenBodies, maxDisplacementKeyCount)
	}
	return nil
}

// restoreDisplacedObjects consumes the streams after a batch. For each body that the batch removes, it reverts one later key
// that needs this body. It reports whether that has removed other bodies.
func (r revertPlan) restoreDisplacedObjects(ctx context.Context, sources, destinations *entryStream, writtenBodies bodyCounts, revertedSuffixes map[string]bool, remainingKeyCount *int) (hasDisplaced bool, err error) {
	missingCount := 0
	for _, count := range writtenBodies {
		missingCount += max(0, -count)
	}
	for ; missingCount > 0 && *remainingKeyCount > 0 && r.operandBytes < maxCompletedBatchBytes && r.writeCount < keyspace.MaxWriteCount; *remainingKeyCount-- {
		suffix, err := sources.peekSuffix(ctx)
		if err != nil || suffix == keyspace.MaxBound {
			return hasDisplaced, err
		}
		old := sources.takeDescriptor(suffix)
		if digest, _ := parseBodyDigest(old); writtenBodies[digest] >= 0 || revertedSuffixes[suffix] {
			continue
		}
		destinations.skipToSuffix(suffix)
		if _, err := destinations.peekSuffix(ctx); err != nil {
			return false, err
		}
		current := destinations.takeDescriptor(suffix)
		if isSameObject(old, current) {
			continue
		}
		if revertedSuffixes[strings.Clone(suffix)] = true; writtenBodies.addReplacement(old, current) {
			hasDisplaced = true
		} else {
			missingCount--
		}
		if err := r.revertKey(suffix, old, current); err != nil {
			return false, err
		}
	}
	return hasDisplaced, nil
}

// deleteMovedObjects consumes at most maxKeyCount keys after a batch. For each of writtenBodies, it deletes one later key that has this body
// and that the revert would delete anyway. So the batch undoes whole moves, and no body is ever without a key.
func (r revertPlan) deleteMovedObjects(ctx context.Context, sources, destinations *entryStream, writtenBodies bodyCounts, maxKeyCount int) error {
	maps.DeleteFunc(writtenBodies, func(_ [sha256.Size]byte, count int) bool { return count < 0 })
	for keyCount := 0; len(writtenBodies) > 0 && keyCount < maxKeyCount; keyCount++ {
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
