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
// Reads of prefix at the versions of the restore then fail with ErrSnapshotTooOld, except gets that find their objects.
func (c *Client) EndRestoreFence(ctx context.Context, prefix, source string) (wasActive bool, err error) {
	response, err := invokeChange(ctx, c, api.SetRestoreFence.Call, &quirev1.SetRestoreFenceRequest{Prefix: prefix, Source: source, IsEnded: true})
	return response.GetWasActive(), err
}

// GetRestoreFence returns the source of the active fence of exactly prefix, or "". It needs a token that can read every key.
func (c *Client) GetRestoreFence(ctx context.Context, prefix string) (source string, err error) {
	response, err := sendRequest(ctx, c, &routing.Options{}, api.GetRestoreFence.Call, &quirev1.GetRestoreFenceRequest{Prefix: prefix})
	return response.GetSource(), err
}

// IgnoreRestoreFences exempts all later reads, writes and watches of c from BeginRestoreFence.
func (c *Client) IgnoreRestoreFences() { c.ignoresRestores.Store(true) }
