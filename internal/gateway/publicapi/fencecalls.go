package publicapi

import (
	"cmp"
	"context"
	"slices"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/release"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/rpc/auth"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// readFenceMap returns a fresh snapshot, and a map with all of its fences.
func (b *Backend) readFenceMap(ctx context.Context) (keyspace.Version, *topologypb.ClusterMap, error) {
	snapshot, err := b.ChooseSnapshot(ctx, 0)
	if err != nil {
		return 0, nil, err
	}
	clusterMap, err := b.GetFenceMap(ctx)
	return snapshot, clusterMap, err
}

func isActiveWholeFence(fence *topologypb.RestoreFence) bool {
	return fence.Prefix == "" && fence.EndVersion == 0
}

func (b *Backend) getRestoreFence(ctx context.Context, request *quirev1.GetRestoreFenceRequest) (*quirev1.GetRestoreFenceResponse, error) {
	_, clusterMap, err := b.readFenceMap(ctx)
	if err != nil {
		return nil, err
	}
	response := &quirev1.GetRestoreFenceResponse{ClusterVersion: uint32(topology.GetClusterVersion(clusterMap))}
	for _, fence := range clusterMap.RestoreFences {
		if fence.EndVersion == 0 && fence.Prefix == request.Prefix {
			response.Source = fence.Source
		}
		response.Fences = append(response.Fences, &quirev1.RestoreFence{Prefix: fence.Prefix, Source: fence.Source, StartVersion: fence.StartVersion, EndVersion: fence.EndVersion})
	}
	return response, nil
}

// setRestoreFence checks a new fence of all keys like BeginHistory, because its owner can write the control keys.
func (b *Backend) setRestoreFence(ctx context.Context, request *quirev1.SetRestoreFenceRequest) (*quirev1.SetRestoreFenceResponse, error) {
	snapshot, clusterMap, err := b.readFenceMap(ctx)
	switch {
	case err != nil:
	case len(request.Successors) > 0 && (!request.IsEnded || request.Prefix != ""):
		err = errcode.New(errcode.InvalidArgument, "successors needs is_ended and an empty prefix")
	case len(request.Successors) > 0 && topology.GetClusterVersion(clusterMap) < release.ClusterVersion6:
		err = errcode.New(errcode.PreconditionFailed, "successors needs cluster version %d; run `quire cluster finalize-upgrade`", release.ClusterVersion6)
	case len(request.Successors) > 0:
		// A successor may hide earlier versions, so it needs the privileges of the restore that imports them.
		if fence, findErr := b.FindOwnRestore(ctx, ""); findErr != nil {
			err = findErr
		} else if fence == nil && slices.ContainsFunc(clusterMap.RestoreFences, isActiveWholeFence) {
			err = errcode.New(errcode.PermissionDenied, "only root and the token that began the restore can set successors")
		}
	case request.Prefix == "" && !request.IsEnded && !slices.ContainsFunc(clusterMap.RestoreFences, isActiveWholeFence):
		err = b.checkPolicyErasure(ctx, snapshot, true)
	}
	if err != nil {
		return nil, err
	}
	return b.SetRestoreFence(ctx, request)
}

// recordedFences has the ended fences of the restore records, as of a RestoreFenceEpoch.
type recordedFences struct {
	epoch  uint64
	fences []*topologypb.RestoreFence
}

// listFencesAt is a historyservice.FenceLister.
func (b *Backend) listFencesAt(ctx context.Context, version keyspace.Version) ([]*topologypb.RestoreFence, error) {
	clusterMap, err := b.GetFenceMap(ctx)
	if err != nil || version >= topology.GetFenceHorizon(clusterMap) {
		return clusterMap.GetRestoreFences(), err
	}
	recorded, err := b.listRecordedFences(ctx, clusterMap)
	return slices.Concat(clusterMap.RestoreFences, recorded), err
}

// listRecordedFences includes the ended fences that clusterMap has dropped, and those of a restored history.
func (b *Backend) listRecordedFences(ctx context.Context, clusterMap *topologypb.ClusterMap) ([]*topologypb.RestoreFence, error) {
	if cached := b.recordedFences.Load(); cached != nil && cached.epoch == clusterMap.RestoreFenceEpoch {
		return cached.fences, nil
	}
	// The pages must not count against the memory of the request.
	scanContext, cancel := context.WithCancel(auth.WithPrincipal(context.Background(), auth.Root))
	defer cancel()
	defer context.AfterFunc(ctx, cancel)()
	prefixes := []string{keyspace.RestoreRecordPrefix}
	if topology.GetFenceHorizon(clusterMap) > topology.GetLastGapEnd(clusterMap) {
		// A dropped fence may lack a record. A whole restore has derived those of its backup.
		prefixes = keyspace.RestoreCollectorPrefixes
	}
	var collector keyspace.RestoreCollector
	commitVersions := map[string]keyspace.Version{}
	for _, prefix := range prefixes {
		for start, hasMore := []byte(nil), true; hasMore; hasMore = len(start) > 0 {
			page, err := b.Read(scanContext, &quirev1.ReadRequest{Lists: []*quirev1.List{{Prefix: prefix, Recursive: true, Start: start}}})
			if err != nil {
				return nil, err
			}
			for _, entry := range page.Lists[0].Entries {
				if collector.AddKey(entry.Key, entry.Metadata); prefix == keyspace.RestoreRecordPrefix {
					commitVersions[entry.Key] = entry.Version
				}
			}
			start = page.Lists[0].NextStart
		}
	}
	loaded := &recordedFences{epoch: clusterMap.RestoreFenceEpoch}
	for _, record := range collector.ListRecords(0) {
		// A record describes only versions before its own commit.
		if endVersion := min(record.EndVersion, cmp.Or(commitVersions[record.FormatKey()], record.EndVersion)); endVersion != 0 {
			loaded.fences = append(loaded.fences, &topologypb.RestoreFence{Prefix: record.Prefix, StartVersion: record.StartVersion, EndVersion: endVersion})
		}
	}
	// A whole restore adds records without a change of the epoch.
	if !slices.ContainsFunc(clusterMap.RestoreFences, isActiveWholeFence) {
		b.recordedFences.Store(loaded)
	}
	return loaded.fences, nil
}
