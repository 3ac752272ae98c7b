package publicapi

import (
	"context"
	"slices"
	"sync"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/rpc/api"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// maxOpenSnapshotCount bounds each generation of openSnapshots.
const maxOpenSnapshotCount = 1 << 15

type openSnapshot struct {
	principalName string
	version       keyspace.Version
}

// openSnapshots has the fresh snapshots that the node has recently given to HTTP and gRPC callers. It is safe for concurrent use.
type openSnapshots struct {
	mutex             sync.Mutex
	current, previous map[openSnapshot]bool
}

// recordUse adds a fresh snapshot, or keeps a known one from being dropped. It reports whether the snapshot is open.
func (o *openSnapshots) recordUse(ctx context.Context, version keyspace.Version, isFresh bool) (isOpen bool) {
	used := openSnapshot{getPrincipalName(ctx), version}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if !isFresh && !o.current[used] && !o.previous[used] {
		return false
	} else if o.current == nil || len(o.current) >= maxOpenSnapshotCount {
		o.current, o.previous = map[openSnapshot]bool{}, o.current
	}
	o.current[used] = true
	return true
}

// setDefaultHistorySnapshot makes a new read at a stated version apply every erasure and purge before it. A read is not new
// if its caller has taken that snapshot from this node, or if it continues a listing or a body. It reports whether request takes a fresh snapshot.
func (o *openSnapshots) setDefaultHistorySnapshot(ctx context.Context, request any, body *rpcBody) (isFresh bool) {
	// The Python and TypeScript clients of release 0.5.0 move between the nodes.
	if !body.isJSON && !body.hasEnvelope && body.request.Header.Get(api.LineageHeader) != "" {
		return false
	}
	var historySnapshot *keyspace.Version
	isContinuation, snapshot := false, getSnapshot(request)
	switch request := request.(type) {
	case *quirev1.ReadRequest:
		historySnapshot, isContinuation = &request.HistorySnapshot, slices.ContainsFunc(request.Lists, func(list *quirev1.List) bool { return len(list.GetStart()) > 0 })
	case *quirev1.ReadBodyRequest:
		historySnapshot, isContinuation = &request.HistorySnapshot, request.Offset > 0
	default:
		return false
	}
	switch {
	case snapshot == 0 || *historySnapshot != 0:
	case o.recordUse(ctx, snapshot, false):
		*historySnapshot = snapshot
	case !isContinuation:
		*historySnapshot = api.FreshHistorySnapshot
	}
	return snapshot == 0
}
