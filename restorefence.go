package quire

import (
	"context"

	"github.com/palisade-docs/quire/internal/client/routing"
	"github.com/palisade-docs/quire/internal/rpc/api"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// BeginRestoreFence makes every read, write, search and watch of the keys under prefix fail with ErrUnavailable
// until EndRestoreFence, so that no client takes a partial copy for the whole. source identifies the copied data.
// The call is safe to repeat, and reports whether the fence was already active. It fails with ErrAlreadyExists if
// another fence overlaps prefix. It needs a token that can write every key.
func (c *Client) BeginRestoreFence(ctx context.Context, prefix, source string) (wasActive bool, err error) {
	response, err := invokeChange(ctx, c, api.SetRestoreFence.Call, &quirev1.SetRestoreFenceRequest{Prefix: prefix, Source: source})
	return response.GetWasActive(), err
}

// EndRestoreFence ends the fence of prefix and source, and reports whether it was active. An empty source matches any.
// Reads of prefix at the versions of the restore then fail with ErrSnapshotTooOld, except a get of one object that states such a version.
func (c *Client) EndRestoreFence(ctx context.Context, prefix, source string) (wasActive bool, err error) {
	response, err := invokeChange(ctx, c, api.SetRestoreFence.Call, &quirev1.SetRestoreFenceRequest{Prefix: prefix, Source: source, IsEnded: true})
	return response.GetWasActive(), err
}

// GetRestoreFence returns the source of the active fence of exactly prefix, or "". It needs a token that can read every key.
func (c *Client) GetRestoreFence(ctx context.Context, prefix string) (source string, err error) {
	response, err := sendRequest(ctx, c, &routing.Options{}, api.GetRestoreFence.Call, &quirev1.GetRestoreFenceRequest{Prefix: prefix})
	return response.GetSource(), err
}

// RestoreFence hides the versions of Prefix from StartVersion, and below EndVersion.
type RestoreFence struct {
	// Source is empty for an ended fence.
	Prefix, Source string
	// EndVersion is 0 while the fence is active.
	StartVersion, EndVersion Version
}

// RestoreFenceList has the active fences of a cluster and its latest ended ones.
type RestoreFenceList struct {
	Fences []RestoreFence
	// ClusterVersion is 0 from a node of release 0.5.0, which lists no fences.
	ClusterVersion uint32
}

// ListRestoreFences needs a token that can read every key.
func (c *Client) ListRestoreFences(ctx context.Context) (RestoreFenceList, error) {
	response, err := sendRequest(ctx, c, &routing.Options{}, api.GetRestoreFence.Call, &quirev1.GetRestoreFenceRequest{})
	list := RestoreFenceList{ClusterVersion: response.GetClusterVersion()}
	for _, fence := range response.GetFences() {
		list.Fences = append(list.Fences, RestoreFence{fence.Prefix, fence.Source, fence.StartVersion, fence.EndVersion})
	}
	return list, err
}

// BeginRestoreFenceAt is BeginRestoreFence for a caller that has found its restore unfinished at snapshot.
// It fails with ErrPreconditionFailed if an overlapping fence has ended since.
func (c *Client) BeginRestoreFenceAt(ctx context.Context, prefix, source string, snapshot Version) error {
	_, err := invokeChange(ctx, c, api.SetRestoreFence.Call, &quirev1.SetRestoreFenceRequest{Prefix: prefix, Source: source, Snapshot: snapshot})
	return err
}

// EndRestoreFenceAt is EndRestoreFence for a caller that has found its restore complete at snapshot. It leaves a fence
// that has begun since. successors replace a fence of all keys atomically, and need cluster version 6.
func (c *Client) EndRestoreFenceAt(ctx context.Context, prefix, source string, snapshot Version, successors ...RestoreFence) error {
	request := &quirev1.SetRestoreFenceRequest{Prefix: prefix, Source: source, Snapshot: snapshot, IsEnded: true}
	for _, fence := range successors {
		request.Successors = append(request.Successors, &quirev1.RestoreFence{Prefix: fence.Prefix, Source: fence.Source, StartVersion: fence.StartVersion})
	}
	_, err := invokeChange(ctx, c, api.SetRestoreFence.Call, request)
	return err
}

// IgnoreRestoreFences exempts all later reads, writes and watches of c from BeginRestoreFence.
func (c *Client) IgnoreRestoreFences() { c.ignoresRestores.Store(true) }
