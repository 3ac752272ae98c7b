package backup

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/codec"
	"github.com/palisade-docs/quire/internal/rpc/api"
	"github.com/palisade-docs/quire/internal/tools/progress"
)

const (
	// partReadCount is the number of concurrent reads for one part.
	partReadCount = 8
	// maxSingleReadBytes is the largest body that one read returns, and that therefore needs no pin.
	maxSingleReadBytes = 1 << 20
)

// bodyRead is a set of objects that the cluster has at one version.
type bodyRead struct {
	version quire.Version
	objects []*quire.ObjectInfo
}

// planBodyReads covers each distinct new body of commits with the fewest versions: it defers the read of every object
// until a commit replaces one of them.
func planBodyReads(commits []quire.WatchEvent) (reads []bodyRead) {
	var open bodyRead
	openKeys, seenBodies := map[string]bool{}, map[digest]bool{}
	for _, commit := range commits {
		if slices.ContainsFunc(commit.Changes, func(change quire.Change) bool { return openKeys[change.Key] }) {
			reads, open, openKeys = append(reads, open), bodyRead{}, map[string]bool{}
		}
		open.version = commit.Version
		for _, change := range commit.Changes {
			if needsBody(&change) && !seenBodies[change.Object.SHA256] {
				open.objects, openKeys[change.Key], seenBodies[change.Object.SHA256] = append(open.objects, change.Object), true, true
			}
		}
	}
	return append(reads, open)
}

// splitIntoParts groups the reads of the small bodies, with at most maxPackBytes in each group.
func splitIntoParts(reads []bodyRead) (parts [][]bodyRead) {
	partBytes := int64(maxPackBytes)
	for _, read := range reads {
		for _, info := range read.objects {
			if !isPacked(info) {
				continue
			}
			itemBytes := info.Size + changeOverheadBytes
			if partBytes += itemBytes; partBytes > maxPackBytes {
				parts, partBytes = append(parts, nil), itemBytes
			}
			part := parts[len(parts)-1]
			if last := len(part) - 1; last < 0 || part[last].version != read.version || len(part[last].objects) == maxPackObjectCount {
				part = append(part, bodyRead{version: read.version})
			}
			part[len(part)-1].objects = append(part[len(part)-1].objects, info)
			parts[len(parts)-1] = part
		}
	}
	return parts
}

// saveLogBodies saves the bodies that owner must supply, and returns the names of its parts.
func (u *updater) saveLogBodies(ctx context.Context, owner segment, commits []quire.WatchEvent) ([]digest, error) {
	reads := planBodyReads(commits)
	parts := splitIntoParts(reads)
	names := make([]digest, len(parts))
	return names, u.options.runTransfers(ctx, func(ctx context.Context, submit transferSubmitter) error {
		for index, part := range parts {
			submit(workerMemoryBytes, func() (err error) {
				names[index], err = u.savePart(ctx, owner, part)
				return err
			})
		}
		for _, read := range reads {
			for _, info := range read.objects {
				if !isPacked(info) && ctx.Err() == nil {
					submit(estimateStreamMemory(info), func() error { return u.saveLoggedLargeBody(ctx, owner, read.version, info) })
				}
			}
		}
		return ctx.Err()
	})
}

func (u *updater) savePart(ctx context.Context, owner segment, reads []bodyRead) (digest, error) {
	var content []byte
	readObjects := func(read bodyRead) ([]*quire.Object, error) { return u.readLoggedObjects(ctx, read) }
	err := prefetchInOrder(ctx, reads, partReadCount, readObjects, func(_ bodyRead, objects []*quire.Object) error {
		for _, object := range objects {
			content = codec.AppendBytes(content, object.Body)
			u.transferredBytes.Add(object.Size)
		}
		return nil
	})
	if err == nil {
		content, err = compressData(content)
	}
	if err != nil {
		return digest{}, err
	}
	u.logBytes.Add(int64(len(content)))
	name := sha256.Sum256(content)
	return name, u.writeVerifiedFile(owner.formatBodyName(name), content)
}

// readLoggedObjects reads at the latest version if that of read has expired, which suffices if no object has changed since.
func (u *updater) readLoggedObjects(ctx context.Context, read bodyRead) ([]*quire.Object, error) {
	var request quire.Reads
	for _, info := range read.objects {
		request.Gets = append(request.Gets, info.Key)
	}
	results, err := u.client.ReadAt(api.WithHistorySnapshot(ctx, read.version), read.version, request)
	if errors.Is(err, quire.ErrSnapshotTooOld) {
		results, err = u.client.Read(ctx, request)
	}
	if err != nil {
		return nil, err
	}
	for index, object := range results.Gets {
		if object == nil || sha256.Sum256(object.Body) != read.objects[index].SHA256 {
			return nil, newExpiredBodyError(read.objects[index])
		}
	}
	return results.Gets, nil
}

func newExpiredBodyError(info *quire.ObjectInfo) error {
	return fmt.Errorf("%w: the body of key %q at version %d has expired", errLogGap, info.Key, info.Version)
}

// saveLoggedLargeBody writes the reference first, so that no concurrent update removes the body.
func (u *updater) saveLoggedLargeBody(ctx context.Context, owner segment, version quire.Version, info *quire.ObjectInfo) error {
	u.referenceMutex.RLock()
	err := u.writeFile(owner.formatBodyName(info.SHA256), nil)
	u.referenceMutex.RUnlock()
	if err != nil {
		return err
	}
	stream := func(ctx context.Context, destination io.Writer, offset int64) error {
		return u.streamLoggedBody(ctx, version, info, destination, offset)
	}
	return bodyTransfer{updater: u, info: info, stream: stream, counters: &progress.Counters{}}.saveBody(ctx)
}

// streamLoggedBody reads at the latest version if version has expired, like readLoggedObjects.
func (u *updater) streamLoggedBody(ctx context.Context, version quire.Version, info *quire.ObjectInfo, destination io.Writer, offset int64) error {
	if info.Size <= maxSingleReadBytes {
		objects, err := u.readLoggedObjects(ctx, bodyRead{version, []*quire.ObjectInfo{info}})
		if err == nil {
			_, err = destination.Write(objects[0].Body[min(offset, info.Size):])
		}
		return err
	}
	snapshot, err := u.client.SnapshotAt(api.WithHistorySnapshot(ctx, version), version, quire.PinOnlyPrefix(info.Key))
	if errors.Is(err, quire.ErrSnapshotTooOld) {
		snapshot, err = u.client.Snapshot(ctx, quire.PinOnlyPrefix(info.Key))
	}
	if err != nil {
		return err
	}
	defer snapshot.Close()
	if stored, err := snapshot.Stat(ctx, info.Key); err != nil && !errors.Is(err, quire.ErrNotFound) && !errors.Is(err, quire.ErrSnapshotTooOld) {
		return err
	} else if stored.SHA256 != info.SHA256 {
		return newExpiredBodyError(info)
	}
	return snapshotBodies{snapshot: snapshot}.newStream(info.Key, nil)(ctx, destination, offset)
}
