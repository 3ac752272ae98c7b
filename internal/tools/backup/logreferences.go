package backup

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/codec"
	"github.com/palisade-docs/quire/internal/storage/durable"
)

// logIndexName has a file for the segments between two snapshots, which lists their large bodies. It is a cache, which
// spares each prune the reads of the whole log.
const (
	logIndexName   = "log-index"
	logIndexFormat = 1
)

// computeIndexName returns the hash of the names of segments.
func computeIndexName(segments []segment) digest {
	hash := sha256.New()
	for _, name := range segments {
		fmt.Fprintln(hash, name.formatName())
	}
	return digest(hash.Sum(nil))
}

// readLogIndex returns the large bodies of segments, from their index if that is intact. Otherwise it reads the segments,
// and writes the index if isFinal is set.
func (u *updater) readLogIndex(ctx context.Context, segments []segment, isFinal bool) ([]digest, error) {
	indexName := computeIndexName(segments)
	fileName := formatFileName(logIndexName, indexName)
	if payload, _, err := u.readVersionedFile(fileName, logIndexFormat, logIndexFormat); err == nil {
		reader := codec.NewReader(payload)
		if storedName, bodies := reader.ReadBytes(), readDigests(&reader); reader.Finish() == nil && bytes.Equal(storedName, indexName[:]) {
			return bodies, nil
		}
	}
	bodies := map[digest]bool{}
	err := prefetchInOrder(ctx, segments, segmentPrefetchCount, u.readSegment, func(_ segment, content *segmentContent) error {
		for _, commit := range content.commits {
			for _, change := range commit.Changes {
				if change.Object != nil && !isPacked(change.Object) {
					bodies[change.Object.SHA256] = true
				}
			}
		}
		return nil
	})
	names := slices.Collect(maps.Keys(bodies))
	if err == nil && isFinal {
		// A prune must be able to free space on a full disk.
		_ = u.writeFile(fileName, durable.EncodeFile(logIndexFormat, appendDigests(codec.AppendBytes(nil, indexName[:]), names)))
	}
	return names, err
}

// removeUnreferencedBodies removes the large bodies that are neither in referenced nor needed by the log. The segments
// decide that, since an empty reference file may be lost. versions has the snapshots in ascending order.
func (u *updater) removeUnreferencedBodies(ctx context.Context, versions []quire.Version, segments []segment, referenced map[digest]bool) error {
	groups, indexNames := map[int][]segment{}, map[digest]bool{}
	for _, name := range segments {
		ownerIndex := findOwnerIndex(versions, name.through)
		groups[ownerIndex] = append(groups[ownerIndex], name)
	}
	for _, group := range groups {
		indexNames[computeIndexName(group)] = true
	}
	if err := u.removeUnreferenced(ctx, logIndexName, indexNames); err != nil {
		return err
	}
	for ownerIndex, group := range groups {
		bodies, err := u.readLogIndex(ctx, group, ownerIndex < len(versions)-1)
		if err != nil {
			return fmt.Errorf("%w; no large body is removed while that segment is retained", err)
		}
		for _, name := range bodies {
			referenced[name] = true
		}
	}
	// The reference files also cover the segments that are in progress, or were written after the listing.
	u.referenceMutex.Lock()
	defer u.referenceMutex.Unlock()
	names, err := u.List(logBodiesName)
	if err != nil {
		return err
	}
	for _, name := range names {
		if _, parsed, isValid := parseBodyName(name); isValid {
			referenced[parsed] = true
		}
	}
	return u.removeUnreferenced(ctx, bodiesName, referenced)
}
