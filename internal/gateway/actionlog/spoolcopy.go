package actionlog

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/gateway/gatewaypb"
	"github.com/palisade-docs/quire/internal/rpc/transport"
)

// spoolCopyTimeout bounds the delay of a call beside silent nodes. A recovery must also run if no other node answers.
const spoolCopyTimeout = 250 * time.Millisecond

// A node of release 0.5.0 refuses spoolActionMethod.
var spoolActionMethod = transport.NewMethod[gatewaypb.SpoolActionRequest, gatewaypb.SpoolActionResponse]("actionlog.SpoolAction", transport.LaneRead)

// listCopyHolders returns one reachable node of another host for each fault that the cluster tolerates.
func (l *ActionLog) listCopyHolders() (ids []topology.NodeID) {
	clusterMap := l.env.View.GetState().Map
	isUsedHost := map[string]bool{clusterMap.FindNode(l.env.NodeID).GetHost(): true}
	// The second pass accepts a shared host.
	for _, needsOtherHost := range [...]bool{true, false} {
		for _, node := range clusterMap.Nodes {
			if len(ids) < int(clusterMap.FaultTolerance) && node.Id != l.env.NodeID && (!needsOtherHost || !isUsedHost[node.Host]) && !slices.Contains(ids, node.Id) && l.env.Peers.IsHealthy(node.Id) {
				ids, isUsedHost[node.Host] = append(ids, node.Id), true
			}
		}
	}
	return ids
}

// copySpoolChange adds next to the spools of holders, or removes it, as far as they answer. Each of them commits it
// later, and the first commit counts.
func (l *ActionLog) copySpoolChange(ctx context.Context, holders []topology.NodeID, next record, isRemoval bool) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), spoolCopyTimeout)
	defer cancel()
	payload, _ := json.Marshal(next) // Strings and booleans cannot fail.
	var calls sync.WaitGroup
	for _, id := range holders {
		calls.Go(func() {
			_, _ = spoolActionMethod.Call(ctx, l.env.Peers.GetPeer(id), &gatewaypb.SpoolActionRequest{Key: next.key.assignOnce(0), Record: payload, IsRemoval: isRemoval})
		})
	}
	calls.Wait()
}

func (l *ActionLog) handleSpoolAction(_ context.Context, request *gatewaypb.SpoolActionRequest) (_ *gatewaypb.SpoolActionResponse, err error) {
	next := record{key: &recordKey{text: strings.Clone(request.Key)}}
	if name, isAction := strings.CutPrefix(request.Key, keyspace.ActionPrefix); !isAction || name == "" || strings.Contains(name, "/") || json.Unmarshal(request.Record, &next) != nil {
		return nil, errcode.New(errcode.InvalidArgument, "the audit record with key %.100q is malformed", request.Key)
	}
	if !request.IsRemoval {
		err = l.spool.addRecord(next)
	} else if err = l.spool.removeRecord(next); errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	return &gatewaypb.SpoolActionResponse{}, err
}
