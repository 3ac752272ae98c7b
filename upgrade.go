package quire

import (
	"context"
	"time"

	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/client/routing"
	"github.com/palisade-docs/quire/internal/rpc/api"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// pendingNodesPollInterval is about half of a heartbeat interval.
const pendingNodesPollInterval = 100 * time.Millisecond

// FinalizeUpgrade activates the formats of the release that all nodes run, and returns the cluster version. Earlier
// releases then refuse the data directories. It is refused while a node is down or runs an earlier release.
func (c *Client) FinalizeUpgrade(ctx context.Context) (clusterVersion int, err error) {
	response, err := invokeUntilStored(ctx, c, api.FinalizeUpgrade.Call, &quirev1.FinalizeUpgradeRequest{}, (*quirev1.FinalizeUpgradeResponse).GetPendingNodes)
	return int(response.GetClusterVersion()), err
}

// invokeUntilStored repeats invokeChange until no node is pending, for at most the client's timeout.
func invokeUntilStored[Request, Response any](ctx context.Context, c *Client, send routing.SendFunc[Request, Response], request *Request, getPendingNodes func(*Response) []uint64) (*Response, error) {
	deadline := time.Now().Add(c.timeout)
	response, err := invokeChange(ctx, c, send, request)
	for err == nil && len(getPendingNodes(response)) > 0 {
		if !lifetime.Sleep(ctx, pendingNodesPollInterval) || time.Now().After(deadline) {
			return nil, newUnknownChangeError(newError(CodeUnavailable, "nodes %v have not stored the change", getPendingNodes(response)))
		}
		if response, err = sendRequest(ctx, c, &routing.Options{HedgeDelay: routing.BulkHedgeDelay}, send, request); err != nil {
			return nil, newUnknownChangeError(err)
		}
	}
	return response, err
}
