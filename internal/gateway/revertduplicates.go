package gateway

import (
	"cmp"
	"context"
	"crypto/sha256"
	"strings"

	"github.com/palisade-docs/quire/internal/base/keyspace"
)

// addedKeys describes one body that keys have which did not exist at the version of the revert.
type addedKeys struct {
	// suffixes has those of the keys that are in the batch.
	suffixes []string
	// surplusCount is the number of all such keys, less the number of old keys that still lack the body.
	surplusCount int
	// isAtOldKey is true if a key has the body both now and at the version of the revert.
	isAtOldKey bool
}

// deleteDuplicates plans a batch of the deduplicatingPass. It deletes a key that the revert would delete anyway, if its body is
// at an old key, and another such key remains for each old key that still lacks the body. The streams must not have been read.
func (r revertPlan) deleteDuplicates(ctx context.Context, cursor revertCursor, sources, destinations entryStream) error {
	bodies, keyCount, byteCount := map[[sha256.Size]byte]*addedKeys{}, 0, 0
	endSuffix, err := mergeStreams(ctx, sources, destinations, func(suffix string, old, current []byte) bool {
		if keyCount >= maxRevertBatchWriteCount || byteCount >= maxRevertBatchBytes {
			return false
		}
		if digest, isPresent := parseBodyDigest(current); old == nil && isPresent {
			if bodies[digest] == nil {
				bodies[digest] = &addedKeys{}
			}
			bodies[digest].suffixes = append(bodies[digest].suffixes, strings.Clone(suffix))
			keyCount, byteCount = keyCount+1, byteCount+len(r.write.destination)+len(suffix)
		}
		return true
	})
	if err != nil {
		return err
	}
	// The old key of a body can precede the batch.
	sources.options.Range.Start, destinations.options.Range.Start = r.write.key, r.write.destination
	if err := countSurplusKeys(ctx, sources, destinations, bodies); err != nil {
		return err
	}
	for _, body := range bodies {
		for index := 0; body.isAtOldKey && index < min(body.surplusCount, len(body.suffixes)); index++ {
			if err := r.revertKey(body.suffixes[index], nil, nil); err != nil {
				return err
			}
		}
	}
	r.result.NextStart = cursor.encodeNextStart(endSuffix)
	r.addDependencies(destinations.options.Range)
	return nil
}

// countSurplusKeys sets surplusCount and isAtOldKey in each of bodies.
func countSurplusKeys(ctx context.Context, sources, destinations entryStream, bodies map[[sha256.Size]byte]*addedKeys) error {
	_, err := mergeStreams(ctx, sources, destinations, func(_ string, old, current []byte) bool {
		oldDigest, _ := parseBodyDigest(old)
		currentDigest, _ := parseBodyDigest(current)
		switch oldBody, currentBody := bodies[oldDigest], bodies[currentDigest]; {
		case old == nil && currentBody != nil:
			currentBody.surplusCount++
		case oldBody != nil && oldBody == currentBody:
			oldBody.isAtOldKey = true
		case oldBody != nil:
			oldBody.surplusCount--
		}
		return len(bodies) > 0
	})
	return err
}

// mergeStreams calls visitKey in key order, and returns the first suffix for which it returns false, or keyspace.MaxBound.
func mergeStreams(ctx context.Context, sources, destinations entryStream, visitKey func(suffix string, old, current []byte) bool) (string, error) {
	for {
		sourceSuffix, sourceErr := sources.peekSuffix(ctx)
		destinationSuffix, destinationErr := destinations.peekSuffix(ctx)
		suffix := min(sourceSuffix, destinationSuffix)
		if err := cmp.Or(sourceErr, destinationErr); err != nil || suffix == keyspace.MaxBound {
			return suffix, err
		} else if !visitKey(suffix, sources.takeDescriptor(suffix), destinations.takeDescriptor(suffix)) {
			return suffix, nil
		}
	}
}
