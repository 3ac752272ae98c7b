package quire

import (
	"context"
	"math/rand/v2"

	"github.com/palisade-docs/quire/internal/rpc/api"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// VersionGap is a jump of the cluster's version from LastAssigned to End. The cluster refuses the versions
// above LastShared and below End, because another history may have assigned them.
type VersionGap struct {
	LastShared   Version `json:"last_shared"`
	LastAssigned Version `json:"last_assigned"`
	End          Version `json:"end"`
}

func convertVersionGaps(messages []*quirev1.VersionGap) (gaps []VersionGap) {
	for _, message := range messages {
		gaps = append(gaps, VersionGap{LastShared: message.LastShared, LastAssigned: message.LastAssigned, End: message.End})
	}
	return gaps
}

// GetClusterID returns the id of the cluster. A Client never connects to another one.
func (c *Client) GetClusterID() string { return c.router.ClusterID }

// BeginHistory prepares an empty cluster for a copy of another cluster's objects, as `quire restore` does.
// foreignVersion is the version of that copy. The cluster continues at the returned version, and refuses
// the other cluster's versions and its own earlier ones. It fails with ErrAlreadyExists if it has an object.
func (c *Client) BeginHistory(ctx context.Context, foreignVersion Version) (Version, error) {
	response, err := invokeChange(ctx, c, api.BeginHistory.Call, &quirev1.BeginHistoryRequest{Id: rand.Uint64() | 1, ForeignVersion: foreignVersion})
	c.versions.recent.Store(nil)
	return response.GetVersion(), err
}
