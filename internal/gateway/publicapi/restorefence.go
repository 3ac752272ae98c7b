package publicapi

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"strings"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/release"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/data/retention"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// latestVersion stands for the fresh snapshot of a request that states none.
const latestVersion = math.MaxUint64

// fenceHandler returns handler behind the fences of restores, unless its policy is exempt. It checks again after the
// call, because a node may learn of a fence only with the call's snapshot. See journal/bugs/bug-W21-partial-restore.md.
func fenceHandler[Request, Response any](s *Server, methodName string, handler handlerFunc[Request, Response]) handlerFunc[Request, Response] {
	if policies[methodName]&policyUnfenced != 0 {
		return handler
	}
	return func(ctx context.Context, request *Request) (*Response, error) {
		backend, err := s.getBackend()
		if err == nil {
			err = backend.checkRestoreFences(ctx, request, getSnapshot(request), func(*topologypb.RestoreFence) bool { return isPointRead(request) })
		}
		if commit, isCommit := any(request).(*quirev1.CommitRequest); isCommit && err == nil {
			err = backend.checkRevertSource(ctx, commit)
		}
		var initialMap *topologypb.ClusterMap
		if err == nil && getSnapshot(request) == 0 && !ignoresFences(request) {
			initialMap, err = backend.GetFenceMap(ctx)
		}
		if err != nil {
			return nil, err
		}
		response, err := handler(ctx, request)
		if _, isCommit := any(request).(*quirev1.CommitRequest); isCommit && !errcode.Has(err, errcode.NotFound) && !errcode.Has(err, errcode.AlreadyExists) {
			return response, err // A refusal would state that the commit had no effect.
		}
		if watched, isWatch := any(response).(*quirev1.WatchResponse); isWatch && len(watched.GetTransactions()) > 0 && !ignoresFences(request) {
			if err := backend.LearnRestoreFences(ctx, watched.Transactions[len(watched.Transactions)-1].Version); err != nil {
				return nil, err
			}
		}
		var readErr error
		if err := backend.checkRestoreFences(ctx, request, cmp.Or(getSnapshot(response), getSnapshot(request)), func(fence *topologypb.RestoreFence) (isExempt bool) {
			if err != nil {
				return isPointRead(request) && !errcode.Has(err, errcode.NotFound)
			} else if isExempt = isPointRead(request) && hasEveryObject(response); isExempt && getObjectKey(request) != "" {
				isExempt, readErr = backend.isListedVersion(ctx, fence, getObjectKey(request), cmp.Or(getSnapshot(response), getSnapshot(request)), !mayContinueTransaction(request))
			}
			return isExempt
		}); err != nil {
			return nil, cmp.Or(readErr, err)
		}
		if initialMap != nil && hasUnstatedSnapshot(response, err) {
			if err := backend.checkFencesEndedSince(ctx, request, initialMap); err != nil {
				return nil, err
			}
		}
		return response, err
	}
}

// hasUnstatedSnapshot reports whether the result of a call describes objects at a snapshot that it does not state.
func hasUnstatedSnapshot(response any, err error) bool {
	_, isVersionList := response.(*quirev1.ListVersionsResponse)
	return err == nil && isVersionList || errcode.Has(err, errcode.NotFound) || errcode.Has(err, errcode.AlreadyExists)
}

// checkFencesEndedSince refuses request if its fresh snapshot may lie within a fence whose end initialMap lacks.
func (b *Backend) checkFencesEndedSince(ctx context.Context, request any, initialMap *topologypb.ClusterMap) error {
	clusterMap, err := b.GetFenceMap(ctx)
	if err != nil || clusterMap == initialMap {
		return err
	}
	var knownEndVersion keyspace.Version
	for _, fence := range initialMap.RestoreFences {
		knownEndVersion = max(knownEndVersion, fence.EndVersion)
	}
	for _, fence := range clusterMap.RestoreFences {
		if fence.EndVersion > knownEndVersion && fencedPrefix(fence.Prefix).overlapsRequest(request) {
			return errcode.New(errcode.Unavailable, "a restore of prefix %q may have been unfinished during the request; it ended at version %d", fence.Prefix, fence.EndVersion)
		}
	}
	return nil
}

// isPointRead reports whether request reads only one key, and continues no transaction or snapshot that began at its version.
func isPointRead(request any) bool {
	switch request := request.(type) {
	case *quirev1.ReadRequest:
		return len(request.Lists) == 0 && len(request.Gets) <= 1 && (request.Snapshot == 0 || request.HistorySnapshot != request.Snapshot)
	case *quirev1.ScanVersionsRequest:
		return request.Key != ""
	case *quirev1.ReadBodyRequest:
		return request.Snapshot == 0 || request.HistorySnapshot != request.Snapshot
	}
	return false
}

// mayContinueTransaction reports whether request may be a get of a transaction that states no history_snapshot: one that was
// given its version, or whose client is of release 0.5.0. The S3 gateway of that release reads a replaced object that way too.
func mayContinueTransaction(request any) bool {
	read, _ := request.(*quirev1.ReadRequest)
	return len(read.GetGets()) > 0 && read.Snapshot != 0 && read.HistorySnapshot == 0 && !read.ReadOnly
}

// getObjectKey returns the key of a request for one object, or "".
func getObjectKey(request any) string {
	if read, isRead := request.(*quirev1.ReadRequest); isRead && len(read.Gets) > 0 {
		return read.Gets[0].GetKey()
	}
	body, _ := request.(*quirev1.ReadBodyRequest)
	return body.GetKey()
}

// isReplacedAtStart reports whether the objects that the restore of fence has replaced are listed with its start as their last version.
func (b *Backend) isReplacedAtStart(fence *topologypb.RestoreFence) bool {
	return fence.Prefix != "" && fence.EndVersion != 0 && topology.GetClusterVersion(b.View.GetState().Map.ClusterMap) >= release.ClusterVersion7
}

// findRestoreStart is a historyservice.RestoreFinder.
func (b *Backend) findRestoreStart(ctx context.Context, key string, version keyspace.Version) (keyspace.Version, error) {
	fence, err := b.findRestoreFence(ctx, &quirev1.ReadBodyRequest{Key: key}, version)
	if fence == nil || !b.isReplacedAtStart(fence) {
		return 0, err
	}
	return fence.StartVersion, nil
}

// isListedVersion reports whether a list of versions names version for the object of key: version has written it, if acceptsOwnVersion,
// or the next commit replaces it and the start of fence cannot stand in. A restore writes each key once, so the former objects are all of its result.
func (b *Backend) isListedVersion(ctx context.Context, fence *topologypb.RestoreFence, key string, version keyspace.Version, acceptsOwnVersion bool) (bool, error) {
	readObject := func(snapshot keyspace.Version) (*quirev1.ObjectInfo, error) {
		response, err := b.Read(ctx, &quirev1.ReadRequest{Snapshot: snapshot, ReadOnly: true, Gets: []*quirev1.Get{{Key: key}}})
		if err != nil {
			return nil, err
		}
		return response.Gets[0].GetObject(), nil
	}
	if acceptsOwnVersion {
		// A whole restore replaces no object, and its objects report their original versions.
		if current, err := readObject(version); current == nil || current.Version >= version || fence.Prefix == "" {
			return current != nil, err
		}
	}
	if b.isReplacedAtStart(fence) {
		if former, err := readObject(fence.StartVersion); err != nil && !errcode.Has(err, errcode.SnapshotTooOld) {
			return false, err
		} else if former != nil {
			if current, err := readObject(version); err != nil || current.GetVersion() == former.Version {
				return false, err
			}
		}
	}
	next, err := readObject(version + 1)
	if retention.IsErasureOf(err, key, version+1) {
		return true, nil
	}
	return err == nil && (next == nil || next.Version > version), err
}

// hasEveryObject reports whether a point read found each of its keys. An ended fence refuses an absence, which may stem from
// the unfinished copy. The objects that a restore wrote or replaced are read at versions within it.
func hasEveryObject(response any) bool {
	read, _ := response.(*quirev1.ReadResponse)
	return !slices.ContainsFunc(read.GetGets(), func(result *quirev1.GetResult) bool { return result.GetObject() == nil })
}

// checkRevertSource returns the refusal of the read at an earlier version that commit may imply.
func (b *Backend) checkRevertSource(ctx context.Context, commit *quirev1.CommitRequest) error {
	if len(commit.Writes) == 0 || commit.Writes[0].GetCopy().GetPast() == nil {
		return nil
	}
	copied := commit.Writes[0].GetCopy()
	source := &quirev1.ReadRequest{Snapshot: copied.Past.Version, Gets: []*quirev1.Get{{Key: copied.From}}}
	if copied.Recursive {
		source.Gets, source.Lists = nil, []*quirev1.List{{Prefix: copied.From, Recursive: true}}
	}
	if err := b.LearnRestoreFences(ctx, source.Snapshot); err != nil {
		return err
	}
	var readErr error
	refusal := b.checkRestoreFences(ctx, source, source.Snapshot, func(fence *topologypb.RestoreFence) (isExempt bool) {
		if !copied.Recursive {
			isExempt, readErr = b.isListedVersion(ctx, fence, copied.From, source.Snapshot, true)
		}
		return isExempt
	})
	return cmp.Or(readErr, refusal)
}

func getSnapshot(message any) keyspace.Version {
	switch message := message.(type) {
	case interface{ GetSnapshot() uint64 }:
		return message.GetSnapshot()
	case *quirev1.GetUsageRequest, *quirev1.GetUsageResponse, *quirev1.ListUsageResponse, *quirev1.ExportHistoryRequest:
		return message.(interface{ GetVersion() uint64 }).GetVersion()
	}
	return 0
}

func ignoresFences(request any) bool {
	exempt, canIgnore := request.(interface{ GetIgnoresRestore() bool })
	return canIgnore && exempt.GetIgnoresRestore()
}

// checkRestoreFences returns the refusal of request at snapshot, which is 0 for a fresh one. It calls isExempt
// only within an ended fence.
func (b *Backend) checkRestoreFences(ctx context.Context, request any, snapshot keyspace.Version, isExempt func(*topologypb.RestoreFence) bool) error {
	snapshot = cmp.Or(snapshot, latestVersion)
	fence, err := b.findRestoreFence(ctx, request, snapshot)
	if fence != nil && fence.EndVersion == 0 {
		// The read round reveals an end that this node's map lacks.
		if _, err = b.ChooseSnapshot(ctx, 0); err == nil {
			fence, err = b.findRestoreFence(ctx, request, snapshot)
		}
	}
	switch {
	case fence == nil || err != nil:
		return err
	case fence.EndVersion == 0:
		return topology.NewRestoreFenceError(fence)
	case isExempt(fence):
		return nil
	}
	switch request.(type) {
	case *quirev1.CommitRequest, *quirev1.ConfirmSnapshotRequest:
		return nil // Both compare their keys with the later commits, and a resent commit must get its outcome.
	}
	refusal := errcode.New(errcode.SnapshotTooOld, "at version %d, a restore of prefix %q was unfinished; it ended at version %d", snapshot, fence.Prefix, fence.EndVersion)
	refusal.OldestVersion = fence.EndVersion
	return refusal
}

// findRestoreFence returns the latest fence that covers snapshot and a key of request, or nil.
func (b *Backend) findRestoreFence(ctx context.Context, request any, snapshot keyspace.Version) (*topologypb.RestoreFence, error) {
	if ignoresFences(request) {
		return nil, nil
	}
	clusterMap, err := b.GetFenceMap(ctx)
	if err != nil {
		return nil, err
	}
	snapshot = topology.ResolveVersionAlias(clusterMap, snapshot)
	_, isCommit := request.(*quirev1.CommitRequest)
	findIn := func(fences []*topologypb.RestoreFence) *topologypb.RestoreFence {
		for _, fence := range slices.Backward(fences) {
			isCovered := fence.StartVersion < snapshot && snapshot < fence.EndVersion
			if fence.EndVersion == 0 {
				// A commit writes at the latest version, whatever its snapshot.
				isCovered = fence.StartVersion <= snapshot || isCommit
			}
			if isCovered && fencedPrefix(fence.Prefix).overlapsRequest(request) {
				return fence
			}
		}
		return nil
	}
	if fence := findIn(clusterMap.RestoreFences); fence != nil || isCommit || snapshot == latestVersion || snapshot >= topology.GetFenceHorizon(clusterMap) {
		return fence, nil
	}
	recorded, err := b.listRecordedFences(ctx, clusterMap)
	return findIn(recorded), err
}

// searchAfterRestores repeats a search whose indexes have not reached the end of a restore, and waits for them.
func (b *Backend) searchAfterRestores(ctx context.Context, request *quirev1.SearchRequest) (*quirev1.SearchResponse, error) {
	for {
		response, err := b.Search(ctx, request)
		if err == nil {
			err = b.LearnRestoreFences(ctx, response.Version)
		}
		if err != nil {
			return nil, err
		}
		err = b.checkRestoreFences(ctx, request, response.Version, func(*topologypb.RestoreFence) bool { return false })
		if err == nil {
			return response, nil
		}
		refusal, _ := errors.AsType[*errcode.Error](err)
		if refusal == nil || refusal.OldestVersion <= request.MinVersion {
			return nil, err
		}
		request.MinVersion = refusal.OldestVersion
	}
}

// resolveUnfencedVersions makes the client discard the replicas' answers for fenced keys, and keep the others of the batch.
func (b *Backend) resolveUnfencedVersions(ctx context.Context, request *quirev1.ResolveVersionsRequest) (*quirev1.ResolveVersionsResponse, error) {
	response, err := b.ResolveVersions(ctx, request)
	if err != nil {
		return nil, err
	}
	fences, err := b.GetRestoreFences(ctx)
	for _, fence := range fences {
		for index := range request.Keys {
			if fencedPrefix(fence.Prefix).overlapsPrefix(request.Keys[index]) {
				response.EquivalentVersions[index] = max(response.EquivalentVersions[index], cmp.Or(fence.EndVersion, latestVersion))
			}
		}
	}
	return response, err
}

// fencedPrefix is the prefix of a fence. The empty one also covers the hidden keys.
type fencedPrefix string

// overlapsRequest reports whether request can reach a key under p. One of any other type counts as such.
func (p fencedPrefix) overlapsRequest(request any) bool {
	switch request := request.(type) {
	case *quirev1.ReadRequest:
		return slices.ContainsFunc(request.Lists, p.overlapsList) ||
			slices.ContainsFunc(request.Gets, func(get *quirev1.Get) bool { return p.containsKey(get.GetKey()) })
	case *quirev1.ReadBodyRequest:
		return p.containsKey(request.Key)
	case *quirev1.GetBodyReferencesRequest:
		return slices.ContainsFunc(request.Keys, p.containsKey)
	case *quirev1.ConfirmSnapshotRequest:
		return slices.ContainsFunc(request.Keys, p.containsKey)
	case *quirev1.WatchRequest:
		return p.overlapsPrefix(request.Prefix)
	case *quirev1.ListWritesRequest:
		return p.overlapsPrefix(request.Prefix)
	case *quirev1.ListChangesRequest:
		return p.overlapsPrefix(request.Prefix)
	case *quirev1.ScanVersionsRequest:
		return p.overlapsOperand(cmp.Or(request.Key, request.Prefix), request.Key == "")
	case *quirev1.ListVersionsRequest:
		return p.containsKey(request.Key) ||
			slices.ContainsFunc(request.Cursors, func(cursor *quirev1.VersionCursor) bool { return p.containsKey(cursor.GetKey()) })
	case *quirev1.GetUsageRequest:
		return p.overlapsPrefix(request.Prefix)
	case *quirev1.ListUsageRequest:
		return p.overlapsPrefix(request.Prefix)
	case *quirev1.SearchRequest:
		literalPrefix := request.GetPath()[:strings.IndexAny(request.GetPath()+"*", `*?[{\`)]
		return p.overlapsPrefix(request.Scope) && p.overlapsPrefix(request.GetPrefix()) && p.overlapsPrefix(literalPrefix)
	case *quirev1.CommitRequest:
		return slices.ContainsFunc(request.Writes, p.overlapsWrite)
	}
	return true
}

// containsKey exempts the marker of a restore, by which other tools detect one.
func (p fencedPrefix) containsKey(key string) bool {
	return strings.HasPrefix(key, string(p)) && !strings.HasPrefix(key, keyspace.RestoreMarkerPrefix)
}

func (p fencedPrefix) overlapsPrefix(prefix string) bool {
	return p.containsKey(prefix) || strings.HasPrefix(string(p), prefix)
}

func (p fencedPrefix) overlapsOperand(key string, isRecursive bool) bool {
	return p.containsKey(key) || isRecursive && p.overlapsPrefix(key)
}

// overlapsList is false for a listing that shows all keys under p as at most one child prefix, such as that of the tenants.
func (p fencedPrefix) overlapsList(list *quirev1.List) bool {
	isInChildPrefix := strings.Contains(strings.TrimPrefix(string(p), list.GetPrefix()), "/")
	return p.overlapsOperand(list.GetPrefix(), list.GetRecursive() || !isInChildPrefix)
}

func (p fencedPrefix) overlapsWrite(write *quirev1.Write) bool {
	if transfer := cmp.Or(write.GetMove(), write.GetCopy()); transfer != nil {
		return p.overlapsOperand(transfer.From, transfer.Recursive) || p.overlapsOperand(transfer.To, transfer.Recursive)
	}
	return p.overlapsOperand(cmp.Or(write.GetPut().GetKey(), write.GetDelete().GetKey()), write.GetDelete().GetRecursive())
}
